package dev.forkline.transport;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.UUID;

/**
 * A directory in which each process locks a file for as long as it lives. The kernel lets go of a
 * lock only when its holder has exited, and containers that see none of each other's processes
 * still meet at a file.
 */
final class LifeLocks {
  private static final String NAME = "life-[0-9a-f-]{36}";

  /** By then nobody asks. To forget one early would only lose a proof. */
  private static final Duration KEPT = Duration.ofDays(7);

  private final Path directory;
  private final String own = "life-" + UUID.randomUUID();

  @SuppressWarnings(
      "UnusedVariable") // A channel that is collected is closed, which frees its lock.
  private final FileLock held;

  LifeLocks(Path directory) throws IOException {
    this.directory = directory;
    held = FileChannel.open(directory.resolve(own), CREATE_NEW, WRITE).lock();
    try (var files = Files.list(directory)) {
      files.filter(this::isForgettable).forEach(file -> file.toFile().delete());
    }
  }

  String own() {
    return own;
  }

  /** True only if it is certain: a file that is missing or unreadable proves nothing. */
  synchronized boolean hasExited(String life) {
    // To close a second channel to this process's own file would free its lock.
    if (life.equals(own) || !life.matches(NAME)) {
      return false;
    }
    try (var file = FileChannel.open(directory.resolve(life), READ)) {
      return file.tryLock(0, Long.MAX_VALUE, true) != null;
    } catch (IOException unknown) {
      return false;
    }
  }

  private boolean isForgettable(Path file) {
    return file.toFile().lastModified() < Instant.now().minus(KEPT).toEpochMilli()
        && hasExited(String.valueOf(file.getFileName()));
  }
}
