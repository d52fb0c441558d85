package dev.forkline.bench.neighbour;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.regex.Pattern;

/** Counts the bytes that one coordinator has appended to its Raft logs, from their files. */
final class LogMeter {
  /** A segment is renamed when it is full, and keeps its first index. */
  private static final Pattern SEGMENT = Pattern.compile("log_(?:inprogress_)?(\\d+)(?:-\\d+)?");

  private static final int BLOCK_BYTES = 256;

  private final Path data;

  /** Kept after a snapshot has deleted the segment. */
  private final Map<Path, Long> bytesBySegment = new HashMap<>();

  LogMeter(Path data) {
    this.data = data;
  }

  /** Must be asked more often than segments come and go. */
  synchronized long read() {
    try (var files =
        Files.find(data, Integer.MAX_VALUE, (file, _) -> name(file).startsWith("log_"))) {
      for (Path file : (Iterable<Path>) files::iterator) {
        var segment = SEGMENT.matcher(name(file));
        if (segment.matches()) {
          bytesBySegment.merge(file.resolveSibling(segment.group(1)), used(file), Math::max);
        }
      }
    } catch (IOException | UncheckedIOException e) {
      // A file was renamed or deleted meanwhile. The next reading sees the rest.
    }
    return bytesBySegment.values().stream().mapToLong(bytes -> bytes).sum();
  }

  private static String name(Path file) {
    return String.valueOf(file.getFileName());
  }

  /** An open segment is padded with zeros. */
  private static long used(Path segment) throws IOException {
    try (var file = new RandomAccessFile(segment.toFile(), "r")) {
      var block = new byte[BLOCK_BYTES];
      long written = 0;
      for (long padded = file.length() / BLOCK_BYTES; written < padded; ) {
        long middle = (written + padded) / 2;
        file.seek(middle * BLOCK_BYTES);
        file.readFully(block);
        if (Arrays.equals(block, new byte[BLOCK_BYTES])) {
          padded = middle;
        } else {
          written = middle + 1;
        }
      }
      return written * BLOCK_BYTES;
    }
  }
}
