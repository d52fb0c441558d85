package dev.forkline.coordinator.clock;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.forkline.coordinator.process.ChecksummedFile;
import dev.forkline.coordinator.process.Threads;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.ScheduledExecutorService;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the agreed time across restarts, so that a wall clock which went back can be told, and its
 * jumps in a file beside it.
 */
public final class TimeFile implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(TimeFile.class);
  private static final long LOOK_MILLIS = 500;
  private static final long SAVE_MILLIS = 5_000;

  private final ClusterClock clock;
  private final Path file;
  private final ScheduledExecutorService thread = Threads.pool("time", 1);
  private long dueAt;
  private @Nullable Jumps savedJumps;

  public TimeFile(ClusterClock clock, Path file) {
    this.clock = clock;
    this.file = file;
    try {
      Jumps jumps = ChecksummedFile.read(jumpsBeside(file), Jumps.class);
      if (jumps != null) {
        clock.recall(jumps);
      }
      Long saved = ChecksummedFile.read(file, Long.class);
      if (saved != null) {
        clock.recall(saved);
      }
    } catch (IOException e) {
      LOG.warn("The time of the last run is not known: {}", e.getMessage());
    }
    thread.scheduleWithFixedDelay(this::saveIfDue, LOOK_MILLIS, LOOK_MILLIS, MILLISECONDS);
  }

  /** Leaves a restored node the jumps of the cluster that it goes on from. */
  public static void inherit(Path file, Jumps jumps) throws IOException {
    ChecksummedFile.write(jumpsBeside(file), jumps);
  }

  private static Path jumpsBeside(Path file) {
    return file.resolveSibling(file.getFileName() + "-jumps");
  }

  private void saveIfDue() {
    if (!clock.isAgreed()) {
      return;
    }
    try {
      Jumps jumps = clock.jumps();
      if (jumps != null && !jumps.equals(savedJumps)) {
        ChecksummedFile.write(jumpsBeside(file), jumps);
        savedJumps = jumps;
      }
      if (clock.now() >= dueAt) {
        dueAt = clock.now() + SAVE_MILLIS;
        ChecksummedFile.write(file, clock.now());
      }
    } catch (IOException e) {
      LOG.debug("Could not save the time", e); // An older one is still true.
    }
  }

  @Override
  public void close() {
    thread.close();
  }
}
