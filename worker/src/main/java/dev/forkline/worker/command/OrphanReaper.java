package dev.forkline.worker.command;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;

/**
 * The worker adopts each process of its commands that loses its parent, so none can get out of its
 * sight. Java reaps only what it has started, so this reaps the others.
 */
final class OrphanReaper {
  private static final long REAP_MILLIS = 100;

  /** Java reaps a child of its own at once. These are counted, so that a pause is none of them. */
  private static final int UNCLAIMED_SWEEPS = 50;

  private static final int WORKER = Math.toIntExact(ProcessHandle.current().pid());

  /** Java would take one of these that another has reaped for a success. */
  private static final Set<Process> STARTED = new HashSet<>();

  private static long reaped;
  private static int passedOver;
  private static long sweepsPassed;

  static {
    Linux.adoptOrphans();
    var _ =
        Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("reaper", true))
            .scheduleWithFixedDelay(OrphanReaper::sweep, REAP_MILLIS, REAP_MILLIS, MILLISECONDS);
  }

  private OrphanReaper() {}

  /** Starts a child that is no orphan, though it has a session of its own. */
  static synchronized Process start(ProcessBuilder builder) throws IOException {
    Process child = builder.start();
    STARTED.add(child);
    return child;
  }

  /** Those that run and began at this {@link ProcessEntry#now} or later, with their descendants. */
  static List<ProcessEntry> since(long time) {
    var table = new ProcessTable();
    return List.copyOf(
        table.from(
            table.where(
                it ->
                    it.parent() == WORKER
                        && it.id().startedAt() >= time
                        && isAdopted(it.id().pid()))));
  }

  /**
   * The same, or null if a child has ended meanwhile. That one may have left another, which was
   * made too late to be listed.
   */
  static @Nullable List<ProcessEntry> surelyAllSince(long time) {
    long before = reap();
    List<ProcessEntry> found = since(time);
    // In this order, since the reaper may take it in between.
    return Linux.endedChild() <= 0 && reap() == before ? found : null;
  }

  /** Every command has a session of its own, and nothing can leave that for the worker's. */
  private static synchronized boolean isAdopted(int child) {
    return !isStarted(child) && ProcessEntry.sessionOf(child) != ProcessEntry.sessionOf(WORKER);
  }

  private static boolean isStarted(int child) {
    return STARTED.stream().anyMatch(it -> it.pid() == child && it.isAlive());
  }

  /** Returns how many it has ever reaped. */
  private static synchronized long reap() {
    STARTED.removeIf(child -> !child.isAlive());
    for (int ended = Linux.endedChild();
        ended > 0 && isAdopted(ended);
        ended = Linux.endedChild()) {
      Linux.reapIfEnded(ended);
      reaped++;
    }
    return reaped;
  }

  /**
   * Linux shows one ended child at a time, so one that nobody reaps would hide all others. Such is
   * the child of a script that has become this worker by {@code exec}.
   */
  private static synchronized void sweep() {
    reap();
    int ended = Linux.endedChild();
    sweepsPassed = ended == passedOver ? sweepsPassed + 1 : 0;
    passedOver = ended;
    if (ended > 0 && sweepsPassed >= UNCLAIMED_SWEEPS && !isStarted(ended)) {
      Linux.reapIfEnded(ended);
      reaped++;
    }
  }
}
