package dev.forkline.faults.check;

import dev.forkline.faults.record.Call;
import dev.forkline.faults.record.Clock;
import dev.forkline.faults.record.Rule;
import dev.forkline.faults.workload.Step;
import dev.forkline.faults.workload.ToolStep;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;

/**
 * Promise 2, across workflows: a key belongs to one write, and a shared key holds for its window.
 */
record KeyRules(Cohort cohort) {
  /** Room for the clocks of two coordinators to differ. */
  private static final long SKEW_MICROS = 100_000;

  void check() {
    var firstUse = new HashMap<String, Call>();
    var effects = new HashMap<String, List<Call>>();
    for (History history : cohort.histories()) {
      for (Step step : history.runbook().steps()) {
        if (step instanceof ToolStep write && write.tool().writes()) {
          for (Call call : history.calls(step.id())) {
            Call first = firstUse.computeIfAbsent(call.key(), _ -> call);
            history.check(
                Rule.SAME_ATTEMPTS,
                first.workflow().equals(call.workflow()) && first.step().equals(call.step()),
                "two writes have one key:",
                first,
                call);
            if (write.shared() && call.applied()) {
              checkWindow(
                  history,
                  write,
                  call,
                  effects.computeIfAbsent(
                      step.id() + call.args().path("group"), _ -> new ArrayList<>()));
            }
          }
        }
      }
      new SerialRun(history, cohort)
          .own().stream()
              .filter(turn -> turn.entry().has("shared_from"))
              .forEach(turn -> checkExpiry(history, turn));
    }
  }

  private static void checkWindow(History history, ToolStep step, Call effect, List<Call> others) {
    var close =
        others.stream()
            .filter(
                other -> Math.abs(effect.arrived() - other.arrived()) < Clock.micros(step.window()))
            .toList();
    history.check(
        Rule.SHARED_KEY_HOLDS, close.isEmpty(), effect, "is within", step.window(), "of", close);
    others.add(effect);
  }

  private void checkExpiry(History history, Turn turn) {
    long settled =
        cohort
            .history(turn.entry().path("shared_from").asText())
            .map(sender -> sender.shownAt(turn.index()))
            .orElse(Long.MAX_VALUE);
    if (turn.step() instanceof ToolStep step) {
      history.check(
          Rule.SHARED_KEY_EXPIRES,
          turn.came() - settled <= Clock.micros(step.window()) + SKEW_MICROS,
          "its turn came at",
          turn.came(),
          "and the sender had committed by",
          settled,
          turn.entry());
    }
  }
}
