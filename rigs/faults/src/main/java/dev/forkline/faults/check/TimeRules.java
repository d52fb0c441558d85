package dev.forkline.faults.check;

import dev.forkline.faults.record.Ask;
import dev.forkline.faults.record.Clock;
import dev.forkline.faults.record.Exchange;
import dev.forkline.faults.record.Rule;
import dev.forkline.faults.workload.Step;
import dev.forkline.faults.workload.ToolStep;

/** Promise 1: deadlines and time-outs fall when they are due, and a person's decision stands. */
record TimeRules(History history, SerialRun run) {
  /** By how much the documents let a change of leader move a deadline. */
  static final long DRIFT_MICROS = 400_000;

  void check() {
    if (!history.runbook().deadline().isZero()) {
      checkDeadline(Clock.micros(history.runbook().deadline()));
    }
    for (Turn turn : run.own()) {
      if (turn.step() instanceof Step.Approval approval) {
        checkDecisions(turn, Ask.APPROVE, turn.is("completed"));
        checkDecisions(turn, Ask.REFUSE, turn.is("failed") && !turn.timedOut(approval));
        if (!approval.timeout().isZero()) {
          checkTimeout(turn, approval);
        }
      }
    }
  }

  private void checkDeadline(long deadline) {
    if (history.missedDeadline()) {
      history.verdict().tally("workflows that missed their deadline");
      Exchange end = history.states().stream().filter(Exchange::showsEnd).findFirst().orElseThrow();
      history.check(
          Rule.DEADLINE_IS_KEPT,
          end.answered() - history.firstAsked() >= deadline - DRIFT_MICROS,
          "was first asked for at",
          history.firstAsked(),
          "before",
          end);
    }
    for (Turn turn : run.own()) {
      if (turn.came() - history.knownAt() > deadline + DRIFT_MICROS) {
        boolean wrote =
            turn.step() instanceof ToolStep step
                && step.tool().writes()
                && !history.calls(step.id()).isEmpty();
        history.check(
            Rule.DEADLINE_IS_KEPT,
            !turn.committed() && !wrote,
            "had started by",
            history.knownAt(),
            "and went on with",
            turn);
      }
    }
  }

  private void checkDecisions(Turn turn, Ask decision, boolean committed) {
    if (history.fullest().filter(Exchange::showsEnd).isPresent()) {
      history.asked(decision).stream()
          .filter(Exchange::succeeded)
          .forEach(
              answer ->
                  history.check(Rule.DECISION_IS_KEPT, committed, turn.entry(), "after", answer));
    }
  }

  private void checkTimeout(Turn turn, Step.Approval approval) {
    long timeout = Clock.micros(approval.timeout());
    if (turn.timedOut(approval)) {
      long earliest = Math.max(turn.came(), history.firstAsked());
      long shown = history.shownAt(turn.index());
      history.check(
          Rule.APPROVAL_TIMES_OUT,
          shown - earliest >= timeout - DRIFT_MICROS,
          "began at",
          earliest,
          "or later, and had timed out by",
          shown);
    } else if (turn.is("completed")) {
      long latest =
          history.states().stream()
              .filter(
                  state -> state.body().path("waiting").path("step").asText().equals(approval.id()))
              .mapToLong(Exchange::answered)
              .min()
              .orElse(Long.MAX_VALUE);
      history.check(
          Rule.APPROVAL_TIMES_OUT,
          turn.finished() - latest <= timeout + DRIFT_MICROS,
          "was waiting by",
          latest,
          "and took an approval sent at",
          turn.finished());
    }
  }
}
