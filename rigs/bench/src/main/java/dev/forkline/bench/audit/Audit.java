package dev.forkline.bench.audit;

import dev.forkline.bench.cluster.WorkflowState;
import dev.forkline.bench.oracle.SerialRun;
import dev.forkline.bench.tools.CallRecord;
import dev.forkline.bench.workload.Arrival;
import dev.forkline.bench.workload.Draw;
import dev.forkline.bench.workload.Stamp;
import dev.forkline.bench.workload.World;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The audit of one workflow that has ended, is in doubt or has taken too long. */
final class Audit {
  private final World world;
  private final Arrival arrival;
  private final SerialRun expected;
  private final List<CallRecord> calls;
  private final Map<String, SerialRun.Step> expectedById = new HashMap<>();
  private final List<CallRecord> committed = new ArrayList<>();
  private final List<String> problems = new ArrayList<>();
  private int sharedReads;

  Audit(World world, Arrival arrival, SerialRun expected, List<CallRecord> calls) {
    this.world = world;
    this.arrival = arrival;
    this.expected = expected;
    this.calls = calls;
    expected.calls().forEach(step -> expectedById.put(step.id(), step));
  }

  Verdict check(WorkflowState state) {
    var steps = arrival.runbook().steps();
    int reached = Math.min(steps.size(), state.steps().size());
    for (int i = 0; i < reached; i++) {
      checkEntry(steps.get(i).id(), state.steps().get(i));
    }
    var allowed = new ArrayList<>(state.steps().stream().map(WorkflowState.Entry::id).toList());
    if (state.inDoubt() && reached < steps.size()) {
      allowed.add(checkDoubt(steps.get(reached).id()));
    } else {
      checkEnd(state);
    }
    // One that is still running has failed the check above, and its next writes may be on their
    // way.
    checkWrites(state.open() ? expectedById.keySet() : allowed);
    int shared = (int) expected.calls().stream().filter(step -> !isOwn(step)).count();
    return new Verdict(expected, committed, shared, sharedReads, problems);
  }

  void report(String step, String problem) {
    report("step " + step + ": " + problem);
  }

  void report(String problem) {
    problems.add(problem);
  }

  private void checkEntry(String id, WorkflowState.Entry entry) {
    var step = expectedById.get(id);
    var status = step == null ? "skipped" : "completed";
    if (!entry.id().equals(id) || !entry.status().equals(status)) {
      var error = entry.error() == null ? "" : " (" + entry.error() + ")";
      report(
          id, "should be %s, but %s is %s%s".formatted(status, entry.id(), entry.status(), error));
    } else if (step != null) {
      checkCall(step, entry);
    }
  }

  private void checkCall(SerialRun.Step step, WorkflowState.Entry entry) {
    var call = step.call();
    var stamp = Stamp.in(entry.output());
    if (!call.args().equals(entry.args())) {
      report(step.id(), "the arguments are " + entry.args() + ", not " + call.args());
    } else if (stamp == null && world.workload().changes() > 0) {
      report(step.id(), "the output has no stamp, so no tool gave it");
    } else if (!world.reply(call, step.answer(), entry.requestId(), stamp).equals(entry.output())) {
      report(step.id(), "the output is not the serial run's, which has " + step.answer());
    } else if (entry.shared() && stamp != null && !step.tool().writes()) {
      sharedReads++;
      checkOrder(step, CallRecord.shared(step.id(), call, stamp, entry.requestId()));
    } else if (isOwn(step)) {
      calls.stream()
          .filter(record -> record.requestId().equals(entry.requestId()) && matches(record, step))
          .findFirst()
          .ifPresentOrElse(
              record -> checkOrder(step, record),
              () -> report(step.id(), "the tool never gave this reply to this workflow"));
    }
  }

  private void checkOrder(SerialRun.Step step, CallRecord record) {
    for (var earlier : committed) {
      boolean mustFollow =
          step.tool().writes() || world.workload().tool(earlier.tool()).holdsBack(record.tool());
      if (mustFollow && record.arrived() < earlier.ended()) {
        report(step.id(), "it reached the tool before step " + earlier.step() + " was answered");
      }
    }
    committed.add(record);
  }

  private String checkDoubt(String id) {
    var step = expectedById.get(id);
    if (step == null || !step.tool().writes()) {
      report(id, "it is in doubt, but the serial run makes no write here");
    }
    return id;
  }

  private void checkEnd(WorkflowState state) {
    int steps = arrival.runbook().steps().size();
    if (!state.status().equals("completed") || state.steps().size() != steps) {
      problems.add(
          "it is %s with %d of %d steps".formatted(state.status(), state.steps().size(), steps));
    } else if (!expected.output().equals(state.output())) {
      problems.add("its output is " + state.output() + ", not " + expected.output());
    }
  }

  /** That each committed write was made at all is known by now, from its request id. */
  private void checkWrites(Collection<String> allowedSteps) {
    var effects = new HashMap<String, Integer>();
    for (var record : calls) {
      if (!world.workload().tool(record.tool()).writes()) {
        continue;
      }
      var step = allowedSteps.contains(record.step()) ? expectedById.get(record.step()) : null;
      if (step == null || !isOwn(step) || !matches(record, step) || record.speculative()) {
        report(record.step(), record.tool() + " got a write that the serial run does not make");
      } else if (record.applied() && effects.merge(record.step(), 1, Integer::sum) == 2) {
        report(record.step(), "the write took effect more than once");
      }
    }
  }

  private boolean isOwn(SerialRun.Step step) {
    return step.call().workflow().equals(arrival.id());
  }

  private static boolean matches(CallRecord record, SerialRun.Step step) {
    return record.tool().equals(step.call().tool())
        && record.argsHash() == Draw.hash(step.call().args());
  }
}
