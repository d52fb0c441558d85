package dev.forkline.replication.disk;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Times a small write and its sync, several times a second. The logs' own syncs would say nothing
 * on an idle node, nor on a sick one that has given its work away.
 */
public final class SyncTimer implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(SyncTimer.class);
  private static final long PAUSE_MILLIS = 200;
  private static final int SAMPLES = 5;
  private static final long IDLE = -1;

  /** Returns when something is on the disk. */
  interface Sync {
    void run() throws IOException;
  }

  private final Sync sync;
  private final LongSupplier clockMillis;
  private final long[] recentMillis = new long[SAMPLES];
  private final ScheduledExecutorService thread =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().daemon().name("sync-timer").factory());
  private int next;
  private long waitingSince = IDLE;

  SyncTimer(Sync sync, LongSupplier clockMillis) {
    this.sync = sync;
    this.clockMillis = clockMillis;
  }

  public static SyncTimer start(Path file) {
    long origin = System.nanoTime();
    var timer =
        new SyncTimer(
            () -> Disk.sync(Files.write(file, new byte[512], CREATE, WRITE)),
            () -> NANOSECONDS.toMillis(System.nanoTime() - origin));
    timer.thread.scheduleWithFixedDelay(timer::sample, 0, PAUSE_MILLIS, MILLISECONDS);
    return timer;
  }

  /** The median of the last few syncs, or the age of an unfinished one if that is more. */
  public synchronized long millis() {
    long median = usualMillis();
    return waitingSince == IDLE ? median : Math.max(median, clockMillis.getAsLong() - waitingSince);
  }

  /** The median alone, which one pause of the process does not move. */
  public synchronized long usualMillis() {
    return Arrays.stream(recentMillis).sorted().toArray()[SAMPLES / 2];
  }

  /** A sync that fails counts as unfinished until one succeeds. */
  void sample() {
    long began = begin();
    try {
      sync.run();
      end(began);
    } catch (IOException e) {
      LOG.debug("Cannot write to the disk", e);
    }
  }

  private synchronized long begin() {
    long now = clockMillis.getAsLong();
    waitingSince = waitingSince == IDLE ? now : waitingSince;
    return now;
  }

  private synchronized void end(long began) {
    recentMillis[next] = clockMillis.getAsLong() - began;
    next = (next + 1) % SAMPLES;
    waitingSince = IDLE;
  }

  @Override
  public void close() {
    thread.close();
  }
}
