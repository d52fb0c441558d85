package dev.forkline.coordinator.clock;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.forkline.transport.stall.StallWatchdog;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a node's quick periodic jobs. Silence is measured in pulses, not in time, and a pulse waits
 * until the network's threads have had a turn. So when this node is paused or overloaded, its
 * pulses slow down with it, and it blames no one else.
 */
public final class Pulse implements AutoCloseable {
  public static final long MILLIS = 100;

  private static final Logger LOG = LoggerFactory.getLogger(Pulse.class);

  private final ScheduledExecutorService thread =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("pulse").daemon().factory());
  private final List<Runnable> jobs = new CopyOnWriteArrayList<>();
  private final StallWatchdog.Beat watched = StallWatchdog.watch("the pulse");
  private long count;

  /** How many pulses a calm node has in this time. */
  public static int count(long millis) {
    return (int) Math.ceilDiv(millis, MILLIS);
  }

  /** Adds a job, which must not block. */
  public void every(long millis, Runnable job) {
    jobs.add(
        () -> {
          if (count % count(millis) == 0) {
            job.run();
          }
        });
  }

  public void start(Iterable<? extends Executor> networkThreads) {
    thread.scheduleWithFixedDelay(() -> beat(networkThreads), 0, MILLIS, MILLISECONDS);
  }

  private void beat(Iterable<? extends Executor> networkThreads) {
    var turns = new ArrayList<CompletableFuture<?>>();
    networkThreads.forEach(network -> turns.add(CompletableFuture.runAsync(() -> {}, network)));
    turns.forEach(CompletableFuture::join);
    for (Runnable job : jobs) {
      try {
        job.run();
      } catch (RuntimeException e) {
        LOG.error("A periodic job failed, and will be run again", e);
      }
    }
    count++;
    watched.beat();
  }

  @Override
  public void close() {
    watched.close();
    thread.close();
  }
}
