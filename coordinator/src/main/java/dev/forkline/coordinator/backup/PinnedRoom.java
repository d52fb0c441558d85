package dev.forkline.coordinator.backup;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.HashMap;
import java.util.stream.Stream;

/** The room of the files that have expired, and that only checkpoints still keep on the disk. */
final class PinnedRoom {
  /** Twice as much as submissions need. */
  private static final long LEAST_FREE_BYTES = 512 << 20;

  /** A disk that is full for other reasons can still be backed up. */
  private static final long WORTH_BYTES = 64 << 20;

  private PinnedRoom() {}

  static boolean isNeeded(Path checkpoints, long freeBytes) throws IOException {
    return freeBytes < LEAST_FREE_BYTES && bytesIn(checkpoints) > WORTH_BYTES;
  }

  private static long bytesIn(Path checkpoints) throws IOException {
    var links = new HashMap<Object, Integer>();
    long bytes = 0;
    try (Stream<Path> tree = Files.walk(checkpoints)) {
      for (Path file : tree.filter(Files::isRegularFile).toList()) {
        var its = Files.readAttributes(file, BasicFileAttributes.class);
        if (links
            .merge(its.fileKey(), 1, Integer::sum)
            .equals(Files.getAttribute(file, "unix:nlink"))) {
          bytes += its.size();
        }
      }
    }
    return bytes;
  }
}
