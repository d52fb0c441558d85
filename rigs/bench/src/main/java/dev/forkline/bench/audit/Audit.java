package dev.forkline.bench.audit;

import dev.forkline.bench.cluster.WorkflowState;
import dev.forkline.bench.oracle.SerialRun;
import dev.forkline.bench.tools.CallRecord;
import dev.forkline.bench.tools.Micros;
import dev.forkline.bench.workload.Arrival;
import dev.forkline.bench.workload.Call;
import dev.forkline.bench.workload.Draw;
import dev.forkline.bench.workload.Stamp;
import dev.forkline.bench.workload.Workload;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The audit of one workflow that has ended, is in doubt or has taken too long. */
final class Audit {
  private final Workload workload;
  private final double timeScale;
  private final Arrival arrival;
  private final SerialRun expected;
  private final List<CallRecord> calls;
  private final CallOrder order;
  private final List<String> problems = new ArrayList<>();
  private int sharedReads;

  Audit(
      Workload workload,
      double timeScale,
      Arrival arrival,
      long due,
      SerialRun expected,
      List<CallRecord> calls) {
    this.workload = workload;
    this.timeScale = timeScale;
    this.arrival = arrival;
    this.expected = expected;
    this.calls = calls;
    order = new CallOrder(workload, due);
  }

  Verdict check(WorkflowState state) {
    var turns = expected.turns();
    int reached = Math.min(turns.size(), state.steps().size());
    for (int i = 0; i < reached; i++) {
      checkEntry(turns.get(i), state.steps().get(i));
    }
    if (state.inDoubt() && reached < turns.size()) {
      reached = checkDoubt(reached);
    } else if (!state.open() || state.steps().size() > turns.size()) {
      checkEnd(state);
    }
    // The next writes of one that is still running may be on their way.
    var allowed =
        new AllowedWrites(workload, arrival.id(), state.open() ? turns : turns.subList(0, reached));
    // That each committed write was made at all is known by now, from its request id.
    problems.addAll(allowed.problemsIn(calls));
    int shared = (int) expected.calls().stream().filter(step -> !isOwn(step)).count();
    var late = state.open() ? new Verdict.Late(progress(state), allowed) : null;
    return new Verdict(expected, order.committed(), shared, sharedReads, problems, late);
  }

  void report(String step, String problem) {
    report("step " + step + ": " + problem);
  }

  void report(String problem) {
    problems.add(problem);
  }

  private void checkEntry(SerialRun.Turn turn, WorkflowState.Entry entry) {
    var spec = turn.spec();
    var status = turn.skipped() ? "skipped" : "completed";
    if (!entry.id().equals(spec.id()) || !entry.status().equals(status)) {
      var error = entry.error() == null ? "" : " (" + entry.error() + ")";
      report(
          spec.id(),
          "should be %s, but %s is %s%s".formatted(status, entry.id(), entry.status(), error));
    } else if (!turn.skipped()) {
      if (spec.forEach() != null) {
        checkItems(turn.shown(), entry);
      } else {
        turn.shown().forEach(step -> checkCall(step, entry.args(), entry.output(), entry.shared()));
      }
      if (spec.holdsAllBack()) {
        order.addBarrier(spec.id(), Micros.of(spec.pause() * timeScale));
      }
    }
  }

  private void checkItems(List<SerialRun.Step> items, WorkflowState.Entry entry) {
    if (entry.args() instanceof List<?> args
        && entry.output() instanceof List<?> outputs
        && args.size() == items.size()
        && outputs.size() == items.size()) {
      for (int i = 0; i < items.size(); i++) {
        checkCall(items.get(i), args.get(i), outputs.get(i), entry.shared());
      }
    } else {
      report(entry.id(), "it should have " + items.size() + " items");
    }
  }

  private void checkCall(
      SerialRun.Step step, @Nullable Object args, @Nullable Object output, boolean shared) {
    var call = step.call();
    var stamp = Stamp.in(output);
    var requestId = String.valueOf(step.reply().get("request_id"));
    if (!call.args().equals(args)) {
      report(step.id(), "the arguments are " + args + ", not " + call.args());
    } else if (stamp == null && workload.changes() > 0) {
      report(step.id(), "the output has no stamp, so no tool gave it");
    } else if (!step.reply().equals(output)) {
      report(step.id(), "the output is not the serial run's, which has " + step.answer());
    } else if (shared && stamp != null && !step.tool().writes()) {
      sharedReads++;
      checkOrder(step, CallRecord.shared(step.id(), call, stamp, requestId));
    } else if (isOwn(step)) {
      calls.stream()
          .filter(record -> record.requestId().equals(requestId) && matches(record, call))
          .findFirst()
          .ifPresentOrElse(
              record -> checkOrder(step, record),
              () -> report(step.id(), "the tool never gave this reply to this workflow"));
    }
  }

  private void checkOrder(SerialRun.Step step, CallRecord record) {
    var problem = order.add(step, record);
    if (problem != null) {
      report(step.id(), problem);
    }
  }

  /** Returns how many turns may have written: the next, and the rest of its group. */
  private int checkDoubt(int next) {
    var turns = expected.turns();
    int end = 0;
    for (var steps = arrival.runbook().steps().iterator(); end <= next; ) {
      end += steps.next().members().size();
    }
    if (turns.subList(next, end).stream()
        .flatMap(turn -> turn.calls().stream())
        .noneMatch(step -> step.tool().writes())) {
      report(turns.get(next).spec().id(), "it is in doubt, but the serial run makes no write here");
    }
    return end;
  }

  private void checkEnd(WorkflowState state) {
    int steps = expected.turns().size();
    if (!state.status().equals("completed") || state.steps().size() != steps) {
      problems.add(progress(state));
    } else if (!Objects.equals(expected.output(), state.output())) {
      problems.add("its output is " + state.output() + ", not " + expected.output());
    }
  }

  private String progress(WorkflowState state) {
    return "it is %s with %d of %d steps"
        .formatted(state.status(), state.steps().size(), expected.turns().size());
  }

  private boolean isOwn(SerialRun.Step step) {
    return step.call().workflow().equals(arrival.id());
  }

  private static boolean matches(CallRecord record, Call call) {
    return record.tool().equals(call.tool()) && record.argsHash() == Draw.hash(call.args());
  }
}
