package dev.forkline.faults.check;

import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.faults.record.Ask;
import dev.forkline.faults.record.Call;
import dev.forkline.faults.record.Exchange;
import dev.forkline.faults.record.Rule;
import dev.forkline.faults.record.WorkflowIds;
import dev.forkline.faults.workload.Runbook;
import java.util.Optional;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Holds one workflow against the others of its group that want the same lock. */
record LockRules(History history, Cohort cohort) {
  void check() {
    Optional<String> skippedFor =
        history.fullest().map(end -> end.body().get("skipped_for")).map(JsonNode::asText);
    skippedFor.ifPresent(this::checkSkipped);
    if (history.runbook().locks()) {
      history.check(
          Rule.LOCK_IS_KEPT,
          history.states().stream().noneMatch(it -> waits(it) && it.asked() > firstCall(history)),
          "waited after its first call");
      if (history.states().stream().anyMatch(LockRules::waits)) {
        history.verdict().tally("workflows that waited for a lock");
      }
      rivals().forEach(this::checkAgainst);
    }
  }

  private static boolean waits(Exchange state) {
    return state.body().at("/waiting/for").asText().equals("lock");
  }

  private Stream<History> rivals() {
    return cohort.histories().stream()
        .filter(
            other ->
                other
                    .submission()
                    .at("/input/group")
                    .equals(history.submission().at("/input/group")))
        .filter(other -> other.runbook().locks() && !other.id().equals(history.id()));
  }

  private void checkAgainst(History other) {
    long began = firstCall(history);
    // A holder that is stopped at its first read may have ended before that read arrives.
    boolean mayHaveHeldFirst = history.steps().isEmpty() && liveUntil(history) <= firstCall(other);
    if ((firstCall(other) < began && !mayHaveHeldFirst) || other.knownAt() < history.firstAsked()) {
      history.check(
          Rule.LOCK_IS_KEPT,
          liveUntil(other) <= began,
          "made a call at",
          began,
          "but",
          other.id(),
          "came first, and was live at",
          liveUntil(other));
    }
  }

  private void checkSkipped(String holder) {
    history.verdict().tally("workflows skipped for a lock's holder");
    boolean held =
        rivals()
            .filter(other -> other.id().equals(holder))
            .anyMatch(
                other ->
                    other.states().stream()
                        .noneMatch(it -> it.showsEnd() && it.answered() < history.firstAsked()));
    history.check(
        Rule.LOCK_IS_KEPT,
        held
            && history.runbook().equals(Runbook.REFRESH)
            && !WorkflowIds.isResumed(history.id())
            && history.calls().isEmpty()
            && history.steps().isEmpty(),
        "was skipped for",
        holder);
  }

  /** Notices are outside the lock. */
  private static long firstCall(History workflow) {
    return workflow.calls().stream()
        .filter(it -> !it.step().startsWith("notice:"))
        .mapToLong(Call::arrived)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  /** It had not ended by then. A read may arrive after its workflow's end, but no effect may. */
  private static long liveUntil(History workflow) {
    return LongStream.concat(
            workflow.states().stream().filter(it -> !it.showsEnd()).mapToLong(Exchange::asked),
            workflow.calls().stream().filter(Call::applied).mapToLong(Call::arrived))
        .reduce(cancelledFrom(workflow), Math::max);
  }

  /** Nothing but a cancel ends one as cancelled, so it lived until the first was asked for. */
  private static long cancelledFrom(History workflow) {
    return workflow.states().stream().anyMatch(it -> it.workflowStatus().equals("cancelled"))
        ? workflow.asked(Ask.CANCEL).stream().mapToLong(Exchange::asked).min().orElse(0)
        : 0;
  }
}
