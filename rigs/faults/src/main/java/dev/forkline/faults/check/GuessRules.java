package dev.forkline.faults.check;

import dev.forkline.faults.record.Call;
import dev.forkline.faults.record.Rule;
import dev.forkline.faults.record.WorkflowIds;
import dev.forkline.faults.workload.Neighbour;
import dev.forkline.faults.workload.Step;
import dev.forkline.faults.workload.Tool;
import dev.forkline.faults.workload.ToolStep;
import java.util.stream.Stream;

/** Promise 1: a guess goes nowhere that it is barred from. */
record GuessRules(History history, Cohort cohort) {
  void check() {
    for (Step step : history.runbook().steps()) {
      if (step instanceof ToolStep call) {
        history.calls(step.id()).forEach(attempt -> checkCall(call, attempt));
      }
    }
  }

  private void checkCall(ToolStep step, Call call) {
    if (call.speculative()) {
      history.check(Rule.NAMESPACES_ARE_APART, !call.body().contains(Neighbour.MARK), call);
    }
    if (step.tool() == Tool.WARY || isDiscreet(step.source())) {
      boolean known =
          Stream.of(history.id(), WorkflowIds.original(history.id()))
              .flatMap(id -> cohort.calls(id, step.source()).stream())
              .anyMatch(
                  source ->
                      source.replied() <= call.arrived()
                          && source.reply().path("value").equals(call.args().path("of")));
      history.check(
          Rule.NEVER_GUESSED,
          known && !(step.tool() == Tool.WARY && call.speculative()),
          call,
          "after",
          history.calls(step.source()));
    }
  }

  private boolean isDiscreet(String id) {
    return history.runbook().steps().stream()
        .anyMatch(
            step ->
                step.id().equals(id)
                    && step instanceof ToolStep call
                    && call.tool() == Tool.DISCREET);
  }
}
