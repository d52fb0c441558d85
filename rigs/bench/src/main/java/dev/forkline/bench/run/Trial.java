package dev.forkline.bench.run;

import static java.util.Objects.requireNonNullElse;

import dev.forkline.bench.cluster.HistoryDropped;
import dev.forkline.bench.cluster.OutOfPatience;
import dev.forkline.bench.cluster.WorkflowState;
import dev.forkline.bench.report.Outcome;
import dev.forkline.bench.report.Tally;
import dev.forkline.bench.tools.CallRecord;
import dev.forkline.bench.tools.Micros;
import dev.forkline.bench.tools.RemoteTools;
import dev.forkline.bench.workload.Arrival;
import dev.forkline.bench.workload.Documents;
import dev.forkline.bench.workload.Draw;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** One mode's workflows, each followed by a virtual thread from its submission to its audit. */
public final class Trial {
  /** A cluster keeps an ended workflow's history for a minute, however small its disk budget. */
  private static final int MAX_SECONDS_BETWEEN_LOOKS = 30;

  /** Only a submission that does not wait can be timed. A prime, so that each lane has some. */
  private static final int TIMED_ONE_IN = 17;

  private final Plan plan;
  private final String mode;
  private final List<Lane> lanes;
  private final Consumer<Outcome> observer;
  private final AtomicInteger live = new AtomicInteger();
  private final ExecutorService laterLooks = Executors.newVirtualThreadPerTaskExecutor();
  private final CountDownLatch onlyDoubtsLeft = new CountDownLatch(1);

  private record Seen(Arrival arrival, long due, long began, long ended) {}

  private interface Check {
    void run() throws IOException, ExecutionException, InterruptedException;
  }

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
      var prepares = plan.workload().prepares();
      if (prepares != null && !mode.equals("serial")) {
        for (var alerts :
            List.of(
                plan.arrivals().pending(plan.rate()), plan.arrivals().falseAlarms(plan.rate()))) {
          threads.execute(() -> announce(alerts, start, prepares.ahead(), tally));
        }
      }
      arrivals.forEachOrdered(
          arrival -> {
            long due = start + plan.micros(arrival.seconds());
            Micros.sleepUntil(due);
            threads.execute(() -> follow(arrival, due, tally));
          });
    }
    finish(tally);
  }

  /** Prepares each alert {@code ahead} seconds before its time, unless the run begins later. */
  private void announce(Stream<Arrival> alerts, long start, double ahead, Tally tally) {
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      alerts
          .filter(alert -> alert.seconds() >= ahead)
          .forEachOrdered(
              alert -> {
                Micros.sleepUntil(start + plan.micros(alert.seconds() - ahead));
                Check announce = () -> lane(alert).announce(alert, mode, deadline(Micros.now()));
                threads.execute(() -> attempt(alert, tally, announce));
              });
    }
  }

  void follow(Arrival arrival, long due, Tally tally) {
    live.incrementAndGet();
    attempt(arrival, tally, () -> run(arrival, due, tally));
    live.decrementAndGet();
  }

  /** Audits what had to wait for the end of the run. */
  void finish(Tally tally) {
    onlyDoubtsLeft.countDown();
    laterLooks.close();
    for (var tools : distinctTools()) {
      try {
        tools.leftovers(plan.prefix() + "-", deadline(Micros.now())).forEach(tally::addLeftovers);
      } catch (IOException e) {
        tally.unchecked("late writes in " + mode, e.toString());
      }
    }
    for (var lane : lanes) {
      for (var key : lane.auditor().keysWithoutSender().entrySet()) {
        if (!tally.isUnchecked(key.getValue()) && !tally.isLate(key.getValue())) {
          tally.mismatch(key.getKey(), "workflows share a write that none of them made");
        }
      }
    }
  }

  /** Frees the tool servers' memory. */
  void stopTools() throws IOException {
    for (var tools : distinctTools()) {
      tools.stop();
    }
  }

  private List<RemoteTools> distinctTools() {
    return lanes.stream().map(Lane::tools).distinct().toList();
  }

  private static void attempt(Arrival arrival, Tally tally, Check check) {
    try {
      check.run();
    } catch (HistoryDropped | OutOfPatience e) {
      tally.unchecked(arrival.id(), e.toString());
    } catch (IOException | ExecutionException | InterruptedException | RuntimeException e) {
      tally.mismatch(arrival.id(), e.toString());
    }
  }

  private void run(Arrival arrival, long due, Tally tally)
      throws IOException, ExecutionException, InterruptedException {
    long began = Micros.now();
    WorkflowState state;
    try {
      boolean apart =
          arrival.twice() || plan.recheckSeconds() > 0 || arrival.index() % TIMED_ONE_IN == 0;
      state =
          apart
              ? submitAndThenAwait(arrival, deadline(due), tally)
              : lane(arrival).run(arrival, mode, plan.readsDigests(arrival), deadline(due));
    } catch (OutOfPatience e) {
      state = WorkflowState.UNANSWERED;
    }
    var seen = new Seen(arrival, due, began, Micros.now());
    if (state.inDoubt()) {
      laterLooks.execute(
          () -> attempt(arrival, tally, () -> audit(seen, awaitSettling(arrival), true, tally)));
    } else {
      audit(seen, state, false, tally);
    }
  }

  private WorkflowState submitAndThenAwait(Arrival arrival, long deadline, Tally tally)
      throws IOException, ExecutionException, InterruptedException {
    long began = Micros.now();
    submit(arrival, deadline);
    tally.submitted(arrival, Micros.now() - began);
    return plan.recheckSeconds() > 0
        ? awaitAndRecheck(arrival, deadline, tally)
        : lane(arrival).await(arrival, plan.readsDigests(arrival), deadline);
  }

  /** A cluster that lost a confirmed step could make it again, and end with a right answer. */
  private WorkflowState awaitAndRecheck(Arrival arrival, long deadline, Tally tally)
      throws IOException {
    var lane = lane(arrival);
    long steps = arrival.index() % arrival.runbook().steps().size();
    var midway = Shown.of(lane.glimpse(arrival, steps, deadline));
    var state = lane.await(arrival, deadline);
    midway.mustHoldIn(state);
    var last = Shown.of(state);
    Check recheck =
        () -> {
          Micros.sleep(plan.recheckSeconds());
          last.mustHoldIn(lane.read(arrival, deadline(Micros.now())));
        };
    laterLooks.execute(() -> attempt(arrival, tally, recheck));
    return state;
  }

  /**
   * The state of a workflow that was in doubt, once it has ended or the run has. A late outcome can
   * settle the doubt at any time, and the end of the run may be too late to read the history.
   */
  private WorkflowState awaitSettling(Arrival arrival) throws IOException, InterruptedException {
    for (int seconds = 1; ; seconds = Math.min(2 * seconds, MAX_SECONDS_BETWEEN_LOOKS)) {
      boolean last = onlyDoubtsLeft.await(seconds, TimeUnit.SECONDS);
      var state = lane(arrival).await(arrival, deadline(Micros.now()));
      if (last || !state.inDoubt()) {
        return state;
      }
    }
  }

  private void submit(Arrival arrival, long deadline)
      throws IOException, ExecutionException, InterruptedException {
    var repeat = new FutureTask<>(() -> lane(arrival).submit(arrival, mode, deadline));
    if (arrival.twice()) {
      Thread.startVirtualThread(repeat);
    }
    if (lane(arrival).submit(arrival, mode, deadline) && arrival.twice() && wasNew(repeat)) {
      throw new IOException("two submissions of one id were both answered with 201");
    }
  }

  private static boolean wasNew(FutureTask<Boolean> submission)
      throws ExecutionException, InterruptedException, OutOfPatience {
    try {
      return submission.get();
    } catch (ExecutionException e) {
      if (e.getCause() instanceof OutOfPatience late) {
        throw late;
      }
      throw e;
    }
  }

  private void audit(Seen seen, WorkflowState state, boolean doubted, Tally tally) {
    var arrival = seen.arrival();
    List<CallRecord> calls;
    try {
      // A tool that forgot a running workflow's writes would answer its later reads wrongly.
      var tools = lane(arrival).tools();
      long deadline = deadline(Micros.now());
      calls =
          state.open() ? tools.peek(arrival.id(), deadline) : tools.take(arrival.id(), deadline);
    } catch (IOException e) {
      tally.unchecked(arrival.id(), e.toString());
      return;
    }
    var verdict = lane(arrival).auditor().audit(arrival, seen.due(), state, calls);
    var outcome =
        new Outcome(arrival, seen.due(), seen.began(), seen.ended(), doubted, calls, verdict);
    if (mode.equals("serial") && verdict.sharedReads() > 0) {
      tally.mismatch(arrival.id(), "a read was shared in serial mode");
    }
    boolean prepared = mode.equals("parallel") && plan.workload().prepares() != null;
    if (!mode.equals("speculative")
        && !prepared
        && calls.stream().anyMatch(CallRecord::speculative)) {
      tally.mismatch(arrival.id(), "a call rested on a guess in " + mode + " mode");
    }
    if (plan.settles()) {
      auditChecks(arrival, state, calls, tally);
    }
    tally.add(outcome);
    observer.accept(outcome);
  }

  private static void auditChecks(
      Arrival arrival, WorkflowState state, List<CallRecord> calls, Tally tally) {
    tally.addSettled(state.steps().stream().filter(step -> step.settledBy() != null).count());
    for (var doubt : requireNonNullElse(state.doubts(), List.<WorkflowState.Doubt>of())) {
      if (calls.stream()
          .filter(call -> call.applied() && call.step().equals(doubt.step()))
          .anyMatch(
              call ->
                  doubt.args() == null
                      || call.argsHash() == Draw.hash(Documents.object(doubt.args())))) {
        tally.mismatch(arrival.id(), "step " + doubt.step() + " arrived, but waits for a person");
      }
    }
  }

  private Lane lane(Arrival arrival) {
    return lanes.get((int) (arrival.index() % lanes.size()));
  }

  private long deadline(long from) {
    return from + Micros.of(plan.patienceSeconds());
  }
}
