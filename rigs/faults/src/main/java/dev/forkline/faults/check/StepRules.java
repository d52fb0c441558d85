package dev.forkline.faults.check;

import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.faults.record.Ask;
import dev.forkline.faults.record.Call;
import dev.forkline.faults.record.Clock;
import dev.forkline.faults.record.Exchange;
import dev.forkline.faults.record.Json;
import dev.forkline.faults.record.PoolOutage;
import dev.forkline.faults.record.Rule;
import dev.forkline.faults.record.WorkflowIds;
import dev.forkline.faults.workload.Step;
import dev.forkline.faults.workload.ToolStep;
import java.time.Duration;
import java.util.List;

/** Promise 1: what was committed is what the serial run gives. */
record StepRules(History history, Cohort cohort, SerialRun run, List<PoolOutage> outages) {
  private static final Duration RETRY_FOR = Duration.ofMinutes(10);
  static final Duration OPTIONAL_RETRY_FOR = Duration.ofSeconds(15);

  void check() {
    run.own().stream().filter(Turn::committed).forEach(this::checkEntry);
    history.fullest().filter(Exchange::showsEnd).ifPresent(this::checkEnd);
    if (WorkflowIds.isResumed(history.id()) && history.fullest().isPresent()) {
      checkResume();
    }
  }

  private void checkEntry(Turn turn) {
    history.verdict().tally("steps committed");
    history.check(
        Rule.SERIAL_STEPS,
        turn.entry().path("id").asText().equals(turn.step().id()),
        "expected",
        turn.step().id(),
        "but has",
        turn.entry());
    switch (turn.step()) {
      case Step.Wait _ -> history.check(Rule.SERIAL_STEPS, turn.is("completed"), turn.entry());
      case Step.Approval approval when turn.timedOut(approval) ->
          history.verdict().tally("approvals timed out");
      case Step.Approval _ -> {
        var decisions = history.asked(turn.is("completed") ? Ask.APPROVE : Ask.REFUSE);
        long shown = history.shownAt(turn.index());
        history.check(
            Rule.APPROVAL_IS_REAL,
            decisions.stream()
                .anyMatch(decision -> decision.mayHaveActed() && decision.asked() < shown),
            "nobody decided",
            turn.entry());
      }
      case ToolStep step -> checkCall(turn, step);
    }
  }

  private void checkCall(Turn turn, ToolStep step) {
    JsonNode entry = turn.entry();
    history.check(
        Rule.SERIAL_STEPS,
        turn.is("skipped") == turn.arguments().isEmpty(),
        "the condition disagrees with",
        entry);
    if (turn.is("skipped") || turn.arguments().isEmpty()) {
      return;
    }
    JsonNode expected =
        step.has(ToolStep.Trait.FOR_EACH)
            ? Json.array().addAll(turn.arguments())
            : turn.arguments().getFirst();
    boolean shares = step.shared() && entry.has("shared_from");
    // A sharer shows the sender's arguments, which the sender's own history vouches for.
    boolean right =
        shares
            ? entry.path("args").path("group").equals(expected.path("group"))
            : entry.path("args").equals(expected) && !entry.has("shared_from");
    history.check(Rule.SERIAL_STEPS, right, "expected", expected, "but has", entry);
    if (turn.is("completed")) {
      history.check(
          Rule.REAL_OUTPUT, isReal(turn, step), entry, "is not among", history.calls(step.id()));
    } else if (turn.is("failed")) {
      history.check(
          Rule.REAL_FAILURE,
          history.calls(step.id()).stream()
                  .anyMatch(call -> call.rejected() && turn.arguments().contains(call.args()))
              || lackedItsPool(turn, step),
          entry,
          "after",
          history.calls(step.id()));
    } else {
      history.check(
          Rule.SERIAL_STEPS,
          turn.is("in_doubt") && step.has(ToolStep.Trait.CARRIES_ON),
          "went on after",
          entry);
    }
  }

  /** Whether it says so, and the pool had no worker for all of the step's {@code retry_for}. */
  private boolean lackedItsPool(Turn turn, ToolStep step) {
    boolean optional = step.has(ToolStep.Trait.CARRIES_ON) && !step.tool().writes();
    long retryFor = Clock.micros(optional ? OPTIONAL_RETRY_FOR : RETRY_FOR);
    long from = Math.max(history.firstAsked(), turn.came());
    long to = history.shownAt(turn.index());
    return turn.entry().path("error").asText().contains("has no worker")
        && outages.stream()
            .anyMatch(it -> Math.min(to, it.ended()) - Math.max(from, it.began()) >= retryFor);
  }

  private boolean isReal(Turn turn, ToolStep step) {
    JsonNode output = turn.entry().path("output");
    if (turn.entry().path("resolved").path("outcome").asText().equals("applied")) {
      history.verdict().tally("steps resolved as applied");
      String sender = turn.entry().path("shared_from").asText(history.id());
      return cohort.resolves(sender, step.id(), "applied").stream()
          .anyMatch(resolve -> resolve.request().path("output").equals(output));
    }
    if (turn.used().stream().anyMatch(Call::speculative)) {
      history.verdict().tally("steps committed from a call made on a guess");
    }
    if (step.has(ToolStep.Trait.FOR_EACH)) {
      history.verdict().tally("steps with for_each");
    }
    return turn.used().size() == turn.arguments().size()
        && (!step.has(ToolStep.Trait.POLLS) || output.path("ready").asBoolean());
  }

  private void checkEnd(Exchange end) {
    history.verdict().tally("workflows " + end.workflowStatus());
    Turn last = run.turns().getLast();
    boolean right =
        switch (end.workflowStatus()) {
          case "completed" ->
              last.committed()
                  && !last.endsWorkflow()
                  && end.body()
                      .path("output")
                      .equals(Json.object().set("last", last.entry().get("output")));
          case "failed" -> history.missedDeadline() ? !last.committed() : last.endsWorkflow();
          default -> history.asked(Ask.CANCEL).stream().anyMatch(Exchange::mayHaveActed);
        };
    history.check(Rule.RIGHT_END, right && end.steps().size() <= run.turns().size(), end);
  }

  private void checkResume() {
    JsonNode before =
        cohort.history(WorkflowIds.original(history.id())).map(History::steps).orElse(Json.array());
    JsonNode after = history.steps();
    for (int index = 0; index < run.inherited(); index++) {
      List<Call> again = history.calls(before.path(index).path("id").asText());
      history.check(
          Rule.RESUME_KEEPS_STEPS,
          after.path(index).equals(before.path(index)) && again.isEmpty(),
          before.path(index),
          "became",
          after.path(index),
          again);
    }
  }
}
