package dev.forkline.coordinator.shard;

import dev.forkline.coordinator.memory.MemoryPlan;
import dev.forkline.coordinator.process.Halt;
import dev.forkline.core.room.MemoryShare;
import dev.forkline.runbook.expression.EvaluationRoom;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs the evaluations that are too dear for a leader's turn, with namespaces taking turns.
 *
 * <p>A job cannot be interrupted, and may take seconds. So a namespace that has none running gets a
 * thread beyond the usual ones, and the kernel shares the cores out.
 */
final class SideThreads implements AutoCloseable {

  private static final int MOST_OVER_USUAL = 4;

  private record Job(Runnable work, long queuedAt) {}

  private static final class Line {
    final String namespace;
    final Deque<Job> jobs = new ArrayDeque<>();
    int running;

    Line(String namespace) {
      this.namespace = namespace;
    }
  }

  /** Leaders take room here too, for the dear evaluations that they cannot put aside. */
  final EvaluationRoom room = roomIn(MemoryPlan.OF_PROCESS);

  private final ObjLongConsumer<String> used;
  private final int usual;
  private final ExecutorService threads =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("side-", 0).daemon().factory());
  private final Map<String, Line> lines = new HashMap<>();

  /** The lines that have jobs, the one that has waited longest first. */
  private final Deque<Line> waiting = new ArrayDeque<>();

  private int running;

  /** {@code used} is told the nanoseconds of each job that has ended. */
  SideThreads(int usual, ObjLongConsumer<String> used) {
    this.used = used;
    this.usual = usual;
  }

  private static EvaluationRoom roomIn(MemoryPlan plan) {
    MemoryShare share = plan.share(MemoryPlan.Budget.EVALUATIONS);
    return new EvaluationRoom(
        new EvaluationRoom.Heap(share::limitBytes, plan::mostForOneValue, share::add));
  }

  synchronized void run(String namespace, Runnable work) {
    Line line = lines.computeIfAbsent(namespace, Line::new);
    if (line.jobs.isEmpty()) {
      waiting.add(line);
    }
    line.jobs.add(new Job(work, System.nanoTime()));
    startJobs();
  }

  /** Gives each namespace that has a queue, with the milliseconds that its head has waited. */
  synchronized void survey(ObjLongConsumer<String> standing) {
    long now = System.nanoTime();
    waiting.forEach(
        line ->
            standing.accept(
                line.namespace,
                TimeUnit.NANOSECONDS.toMillis(now - line.jobs.element().queuedAt())));
  }

  private void startJobs() {
    for (Line line = next(); line != null; line = next()) {
      start(line, line.jobs.remove());
    }
  }

  private @Nullable Line next() {
    if (threads.isShutdown() || running >= MOST_OVER_USUAL * usual) {
      return null;
    }
    return waiting.stream()
        .filter(line -> line.running == 0)
        .findFirst()
        .orElse(running < usual ? waiting.peek() : null);
  }

  private void start(Line line, Job job) {
    waiting.remove(line);
    if (!line.jobs.isEmpty()) {
      waiting.add(line);
    }
    running++;
    line.running++;
    threads.execute(Halt.onFailure("an evaluation", () -> work(line, job)));
  }

  private void work(Line line, Job job) {
    long began = System.nanoTime();
    var _ =
        room.house(
            line.namespace,
            () -> {
              job.work().run();
              return job;
            });
    used.accept(line.namespace, System.nanoTime() - began);
    ended(line);
  }

  private synchronized void ended(Line line) {
    running--;
    if (--line.running == 0 && line.jobs.isEmpty()) {
      lines.remove(line.namespace);
    }
    startJobs();
  }

  @Override
  public synchronized void close() {
    threads.shutdown();
  }
}
