package dev.forkline.store.history;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * The history files that were read last. Any may be closed under its reader, who then asks again.
 */
final class OpenFiles {
  private static final int MAX_OPEN = 8;

  private final Path directory;
  private final SequencedMap<HistoryFile, FileChannel> open = new LinkedHashMap<>(16, 0.75f, true);

  OpenFiles(Path directory) {
    this.directory = directory;
  }

  synchronized FileChannel channel(HistoryFile file) throws IOException {
    FileChannel channel = open.get(file);
    if (channel == null || !channel.isOpen()) {
      channel = FileChannel.open(HistoryFile.in(directory, file.number));
      open.put(file, channel);
      closeAllBut(MAX_OPEN);
    }
    return channel;
  }

  void delete(HistoryFile file) throws IOException {
    Files.delete(HistoryFile.in(directory, file.number));
    FileChannel channel;
    synchronized (this) {
      channel = open.remove(file);
    }
    if (channel != null) {
      channel.close();
    }
  }

  synchronized void closeAllBut(int latest) throws IOException {
    while (open.size() > latest) {
      requireNonNull(open.pollFirstEntry()).getValue().close();
    }
  }
}
