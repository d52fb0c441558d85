package dev.forkline.coordinator.bucket;

import static java.util.Objects.requireNonNull;

import dev.forkline.coordinator.bucket.Recipe.SeriesFile;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Some files of a directory, as if joined end to end. None stays open, so a checkpoint that is
 * deleted frees its room at once, however slow the bucket is.
 */
final class JoinedFiles {
  private interface Transfer {
    void between(RandomAccessFile file, byte[] bytes, int from, int length) throws IOException;
  }

  private final Path directory;

  /** Those that are not empty, by where they start. */
  final NavigableMap<Long, SeriesFile> files = new TreeMap<>();

  final long size;

  JoinedFiles(Path directory, List<SeriesFile> inOrder) {
    this.directory = directory;
    long start = 0;
    for (SeriesFile file : inOrder) {
      if (file.size() > 0) {
        files.put(start, file);
      }
      start += file.size();
    }
    size = start;
  }

  byte[] read(long from, long to) throws IOException {
    byte[] bytes = new byte[Math.toIntExact(to - from)];
    transfer(from, bytes, "r", RandomAccessFile::readFully);
    return bytes;
  }

  void write(long from, byte[] bytes) throws IOException {
    transfer(from, bytes, "rw", RandomAccessFile::write);
  }

  private void transfer(long from, byte[] bytes, String mode, Transfer transfer)
      throws IOException {
    for (int done = 0; done < bytes.length; ) {
      Map.Entry<Long, SeriesFile> home = requireNonNull(files.floorEntry(from + done));
      long offset = from + done - home.getKey();
      int length = (int) Math.min(bytes.length - done, home.getValue().size() - offset);
      if (length == 0) {
        throw new IOException("A recipe has more bytes than its files.");
      }
      try (var file =
          new RandomAccessFile(directory.resolve(home.getValue().name()).toFile(), mode)) {
        file.seek(offset);
        transfer.between(file, bytes, done, length);
      }
      done += length;
    }
  }
}
