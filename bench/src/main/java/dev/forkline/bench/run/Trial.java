package dev.forkline.bench.run;

import dev.forkline.bench.cluster.WorkflowState;
import dev.forkline.bench.report.Outcome;
import dev.forkline.bench.report.Tally;
import dev.forkline.bench.tools.CallRecord;
import dev.forkline.bench.tools.Micros;
import dev.forkline.bench.workload.Arrival;
import java.io.IOException;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** One mode's workflows, each followed by a virtual thread from its submission to its audit. */
public final class Trial {
  private final Plan plan;
  private final String mode;
  private final List<Lane> lanes;
  private final Consumer<Outcome> observer;
  private final AtomicInteger live = new AtomicInteger();
  private final Queue<Seen> doubts = new ConcurrentLinkedQueue<>();

  private record Seen(Arrival arrival, long due, long began, long ended) {}

  Trial(Plan plan, String mode, List<Lane> lanes, Consumer<Outcome> observer) {
    this.plan = plan;
    this.mode = mode;
    this.lanes = lanes;
    this.observer = observer;
  }

  String mode() {
    return mode;
  }

  int live() {
    return live.get();
  }

  /**
   * Submits each arrival on time, however the earlier ones fare, and returns when all are audited.
   */
  void offer(Stream<Arrival> arrivals, long start, Tally tally) {
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      arrivals.forEachOrdered(
          arrival -> {
            long due = start + plan.micros(arrival.seconds());
            Micros.sleepUntil(due);
            threads.execute(() -> follow(arrival, due, tally));
          });
    }
    finish(tally);
  }

  void follow(Arrival arrival, long due, Tally tally) {
    long began = Micros.now();
    live.incrementAndGet();
    try {
      submit(arrival, deadline(due));
      var state = lane(arrival).await(arrival, deadline(due));
      var seen = new Seen(arrival, due, began, Micros.now());
      if (state.inDoubt()) {
        doubts.add(seen);
      } else {
        audit(seen, state, false, tally);
      }
    } catch (IOException | ExecutionException | InterruptedException | RuntimeException e) {
      tally.mismatch(arrival.id(), e.toString());
    } finally {
      live.decrementAndGet();
    }
  }

  /** Audits what had to wait for the end of the run. */
  void finish(Tally tally) {
    try {
      // A late outcome can settle a doubt and let the workflow go on, so these are asked again.
      for (var seen : doubts) {
        var state = lane(seen.arrival()).await(seen.arrival(), deadline(Micros.now()));
        audit(seen, state, true, tally);
      }
      for (var lane : lanes) {
        lane.tools().leftovers(plan.prefix() + "-").forEach(tally::addLate);
        for (var key : lane.auditor().keysWithoutSender()) {
          tally.mismatch(key, "workflows share a write that none of them made");
        }
      }
    } catch (IOException e) {
      tally.mismatch("the last checks", e.toString());
    }
  }

  /** Frees the tool servers' memory. */
  void stopTools() throws IOException {
    for (var lane : lanes) {
      lane.tools().stop();
    }
  }

  private void submit(Arrival arrival, long deadline)
      throws IOException, ExecutionException, InterruptedException {
    var repeat = new FutureTask<>(() -> lane(arrival).submit(arrival, mode, deadline));
    if (arrival.twice()) {
      Thread.startVirtualThread(repeat);
    }
    if (lane(arrival).submit(arrival, mode, deadline) && arrival.twice() && repeat.get()) {
      throw new IOException("two submissions of one id were both answered with 201");
    }
  }

  private void audit(Seen seen, WorkflowState state, boolean doubted, Tally tally)
      throws IOException {
    var arrival = seen.arrival();
    var calls = lane(arrival).tools().take(arrival.id());
    var verdict = lane(arrival).auditor().audit(arrival, state, calls);
    var outcome =
        new Outcome(arrival, seen.due(), seen.began(), seen.ended(), doubted, calls, verdict);
    if (!mode.equals("speculative") && calls.stream().anyMatch(CallRecord::speculative)) {
      tally.mismatch(arrival.id(), "a call rested on a guess in " + mode + " mode");
    }
    tally.add(outcome);
    observer.accept(outcome);
  }

  private Lane lane(Arrival arrival) {
    return lanes.get((int) (arrival.index() % lanes.size()));
  }

  private long deadline(long from) {
    return from + Micros.of(plan.patienceSeconds());
  }
}
