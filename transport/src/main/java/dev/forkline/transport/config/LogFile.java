package dev.forkline.transport.config;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.LoggerFactory;

/**
 * Bounds the file that {@code forkline up} appends a node's output to. No other process stays
 * behind to do that. The file is copied and emptied, because the node cannot reopen its own output.
 */
public final class LogFile {
  /** The system property that names the file. */
  public static final String PROPERTY = "forkline.log";

  private static final long MAX_BYTES = 32 << 20;
  private static final long CHECK_SECONDS = 5;

  private LogFile() {}

  /** Does nothing for a node whose output goes elsewhere, as under systemd. */
  public static void keepBounded() {
    String file = System.getProperty(PROPERTY);
    if (file != null) {
      Thread.ofPlatform().daemon().name("log-file").start(() -> watch(Path.of(file)));
    }
  }

  private static void watch(Path file) {
    while (true) {
      LockSupport.parkNanos(SECONDS.toNanos(CHECK_SECONDS));
      try {
        rotate(file, MAX_BYTES);
      } catch (IOException e) {
        LoggerFactory.getLogger(LogFile.class).warn("Cannot rotate {}: {}", file, e.toString());
      }
    }
  }

  static void rotate(Path file, long maxBytes) throws IOException {
    if (file.toFile().length() > maxBytes) {
      try (var log = FileChannel.open(file, WRITE)) {
        try {
          Files.copy(file, file.resolveSibling(file.getFileName() + ".1"), REPLACE_EXISTING);
        } finally {
          log.truncate(0); // All the more if the disk is too full for the copy.
        }
      }
    }
  }
}
