package dev.forkline.worker.command;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executors;

/**
 * The worker adopts each process of its commands that loses its parent, so none can get out of its
 * sight. Java reaps only what it has started, so this reaps the others.
 */
final class Orphans {
  private static final long REAP_MILLIS = 100;
  private static final int WORKER = Math.toIntExact(ProcessHandle.current().pid());

  /** Java would take one of these that another has reaped for a success. */
  private static final Set<Process> STARTED = new HashSet<>();

  static {
    Linux.adoptOrphans();
    var _ =
        Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("reaper", true))
            .scheduleWithFixedDelay(Orphans::reap, REAP_MILLIS, REAP_MILLIS, MILLISECONDS);
  }

  private Orphans() {}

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

  /** Every command has a session of its own, and nothing can leave that for the worker's. */
  private static synchronized boolean isAdopted(int child) {
    return STARTED.stream().noneMatch(it -> it.pid() == child && it.isAlive())
        && ProcessEntry.sessionOf(child) != ProcessEntry.sessionOf(WORKER);
  }

  private static synchronized void reap() {
    STARTED.removeIf(child -> !child.isAlive());
    for (int ended = Linux.endedChild();
        ended > 0 && isAdopted(ended);
        ended = Linux.endedChild()) {
      Linux.reapIfEnded(ended);
    }
  }
}
