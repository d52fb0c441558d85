package dev.forkline.coordinator.shard;

import static java.util.Objects.requireNonNull;

import dev.forkline.coordinator.admission.Door;
import dev.forkline.coordinator.clock.ClusterClock;
import dev.forkline.coordinator.process.Halt;
import dev.forkline.runbook.expression.Ration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;

/**
 * Runs the evaluations that are too dear for a leader's turn, on half of the cores at most. Jobs
 * take turns on those cores, a ration at a time, and no namespace has more jobs begun than there
 * are cores. So a short job does not wait for another namespace's long ones to end.
 */
final class SideThreads implements AutoCloseable {
  /** Each job that has begun can hold much memory, so only this many have, for each core. */
  private static final int BEGUN_PER_CORE = 4;

  private record Job(Runnable work, long since) {}

  private static final class Line {
    final Deque<Job> jobs = new ArrayDeque<>();
    int begun;
  }

  private final Door door;
  private final int cores;
  private final Semaphore free;
  private final ExecutorService threads =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("side-", 0).daemon().factory());
  private final Map<String, Line> lines = new HashMap<>();

  /** The namespaces that could begin a job, once each, in turn. */
  private final SequencedSet<String> ready = new LinkedHashSet<>();

  private int begun;
  private boolean closed;

  SideThreads(Door door, int cores) {
    this.door = door;
    this.cores = cores;
    free = new Semaphore(cores, true);
  }

  synchronized void run(String namespace, Runnable work) {
    Line line = lines.computeIfAbsent(namespace, _ -> new Line());
    line.jobs.add(new Job(work, ClusterClock.monotonicMillis()));
    review(namespace, line);
    beginJobs();
  }

  private void review(String namespace, Line line) {
    if (!line.jobs.isEmpty() && line.begun < cores) {
      ready.add(namespace);
    } else if (line.begun == 0) {
      lines.remove(namespace);
    }
  }

  private void beginJobs() {
    while (!closed && begun < BEGUN_PER_CORE * cores && !ready.isEmpty()) {
      String namespace = ready.removeFirst();
      Line line = requireNonNull(lines.get(namespace));
      Job job = line.jobs.remove();
      begun++;
      line.begun++;
      review(namespace, line);
      threads.execute(
          Halt.onFailure(
              "an evaluation",
              () -> {
                new Shift(namespace, job).work();
                ended(namespace, line);
              }));
    }
  }

  private synchronized void ended(String namespace, Line line) {
    begun--;
    line.begun--;
    review(namespace, line);
    beginJobs();
  }

  @Override
  public synchronized void close() {
    closed = true;
    threads.shutdown();
  }

  /** One job's turns on a core. */
  private final class Shift {
    private final String namespace;
    private final Job job;
    private final long waitedMillis;
    private long since;

    Shift(String namespace, Job job) {
      this.namespace = namespace;
      this.job = job;
      waitedMillis = ClusterClock.monotonicMillis() - job.since();
    }

    void work() {
      takeCore();
      new Ration(TermTime.RATION, this::giveWay)
          .feed(
              () -> {
                job.work().run();
                return job;
              });
      leaveCore();
    }

    private void giveWay() {
      leaveCore();
      takeCore();
    }

    private void takeCore() {
      free.acquireUninterruptibly();
      since = System.nanoTime();
    }

    private void leaveCore() {
      door.used(namespace, System.nanoTime() - since, waitedMillis);
      free.release();
    }
  }
}
