package dev.forkline.faults.check;

import dev.forkline.faults.record.Ask;
import dev.forkline.faults.record.Call;
import dev.forkline.faults.record.Clock;
import dev.forkline.faults.record.Exchange;
import dev.forkline.faults.record.Fault;
import dev.forkline.faults.record.Rule;
import dev.forkline.faults.workload.Step;
import dev.forkline.faults.workload.Tool;
import dev.forkline.faults.workload.ToolStep;
import java.util.List;
import java.util.Optional;

/** Promise 2: a write is sent in its turn, and takes effect at most once. */
record WriteRules(History history, Cohort cohort, SerialRun run, List<Fault> faults) {
  void check() {
    List<Step> steps = history.runbook().steps();
    for (int index = 0; index < steps.size(); index++) {
      if (steps.get(index) instanceof ToolStep step
          && step.tool().writes()
          && !history.calls(step.id()).isEmpty()) {
        List<Call> attempts = history.calls(step.id());
        checkRelease(index, step, attempts);
        checkEffects(step, attempts);
        checkRetries(step, attempts);
      }
    }
    history.asked(Ask.CANCEL).stream()
        .filter(Exchange::succeeded)
        .findFirst()
        .ifPresent(this::checkCancel);
  }

  private void checkRelease(int index, ToolStep step, List<Call> attempts) {
    Optional<Turn> turn = run.turnOf(step.id());
    Call first = attempts.getFirst();
    for (Call attempt : attempts) {
      history.check(
          Rule.WRITE_IS_REAL,
          turn.isPresent()
              && turn.get().arguments().contains(attempt.args())
              && attempt.arrived() >= turn.get().came(),
          attempt,
          "but the serial run has",
          turn);
      history.check(
          Rule.SAME_ATTEMPTS,
          !attempt.key().isEmpty()
              && attempt.key().equals(first.key())
              && attempt.body().equals(first.body()),
          first,
          attempt);
    }
    for (Exchange state : history.states()) {
      if (state.asked() > first.arrived()) {
        history.check(
            Rule.WRITE_AFTER_COMMIT, state.steps().size() >= index, first, "came before", state);
      }
    }
  }

  private void checkEffects(ToolStep step, List<Call> attempts) {
    List<Call> effects = attempts.stream().filter(Call::applied).toList();
    if (effects.isEmpty()) {
      return;
    }
    history.check(Rule.AT_MOST_ONCE, effects.size() == 1, effects);
    if (history.fullest().filter(Exchange::showsEnd).isPresent()) {
      Optional<Turn> turn = run.turnOf(step.id());
      boolean shown =
          turn.filter(
                  taken ->
                      (taken.is("completed") || taken.is("in_doubt"))
                          && !taken.entry().has("shared_from"))
              .isPresent();
      history.check(Rule.EFFECT_IS_SHOWN, shown, effects, "but it ended as", history.fullest());
    }
  }

  private void checkRetries(ToolStep step, List<Call> attempts) {
    for (int i = 1; i < attempts.size(); i++) {
      Call earlier = attempts.get(i - 1);
      Call later = attempts.get(i);
      if (earlier.status() != 429 && !step.tool().deduplicates()) {
        boolean resolved =
            cohort.resolves(history.id(), step.id(), "not_applied").stream()
                .anyMatch(
                    resolve ->
                        resolve.asked() > earlier.arrived() && resolve.asked() < later.arrived());
        history.check(Rule.NO_BLIND_RESEND, resolved, earlier, later);
      }
    }
  }

  // A tool cannot see a release, only an arrival. So these are the arrivals that cannot have been
  // released before the answer: those of later steps, and retries of what ended after it.
  private void checkCancel(Exchange cancel) {
    var later =
        history.runbook().steps().stream()
            .skip(cancel.steps().size() + (cancel.showsEnd() ? 0L : 1L))
            .map(Step::id)
            .toList();
    // A workflow that had ended is unchanged by a cancel, so it still owes its notices.
    boolean tooLate = cancel.showsEnd() && !cancel.workflowStatus().equals("cancelled");
    List<Call> writes =
        history.calls().stream()
            .filter(call -> Tool.named(call.tool()).writes())
            .filter(call -> !(tooLate && call.tool().equals(Tool.NOTICE.id())))
            .toList();
    List<Call> released =
        writes.stream()
            .filter(
                write ->
                    (later.contains(write.step()) && write.arrived() > cancel.answered())
                        || writes.stream().anyMatch(before -> isRetryAfter(cancel, before, write)))
            .toList();
    history.check(Rule.CANCEL_STOPS_WRITES, released.isEmpty(), released, "after", cancel);
    if (!cancel.showsEnd()) {
      history.verdict().tally("cancels that met a released write");
      history
          .fullest()
          .filter(Exchange::showsEnd)
          .ifPresent(
              end ->
                  history.check(
                      Rule.RIGHT_END,
                      end.workflowStatus().equals("cancelled"),
                      "was cancelled at",
                      cancel.answered(),
                      "but",
                      end));
    }
  }

  private boolean isRetryAfter(Exchange cancel, Call before, Call write) {
    long over = before.status() == 429 ? before.replied() : before.arrived();
    return before.step().equals(write.step())
        && over > cancel.answered()
        && write.arrived() > before.replied()
        && !mayBothHaveWaitedUnread(cancel, before, write);
  }

  /** A time-out, and no reply, brings the resend of a write that a starved tool has yet to read. */
  private boolean mayBothHaveWaitedUnread(Exchange cancel, Call before, Call write) {
    long at = cancel.answered();
    long timeout = Clock.micros(Tool.TIMEOUT);
    return Tool.named(write.tool()).deduplicates()
        && before.key().equals(write.key())
        && at - history.firstAsked() >= timeout
        && SlowSpell.among(faults).stream()
            .anyMatch(
                spell ->
                    spell.covers(at, write.arrived())
                        && spell.microsWithin(history.firstAsked(), write.arrived()) >= timeout);
  }
}
