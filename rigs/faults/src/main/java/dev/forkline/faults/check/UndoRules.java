package dev.forkline.faults.check;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.faults.record.Ask;
import dev.forkline.faults.record.Call;
import dev.forkline.faults.record.Exchange;
import dev.forkline.faults.record.Rule;
import dev.forkline.faults.tools.World;
import dev.forkline.faults.workload.ToolStep;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Promise 2, for the undos of a workflow that has ended. */
record UndoRules(History history, Cohort cohort) {
  private static final String PREFIX = "undo:";

  /** An applied write, and the attempts at its undo. */
  private record Due(ToolStep step, @Nullable Integer index, List<Call> attempts) {
    List<Call> effects() {
      return attempts.stream().filter(Call::applied).toList();
    }
  }

  static boolean isUndo(Call call) {
    return call.step().startsWith(PREFIX);
  }

  void check(Exchange end) {
    List<Due> due = due();
    JsonNode undone = end.body().path("undone");
    for (Call call : history.calls()) {
      if (isUndo(call)) {
        history.check(
            Rule.WRITES_ARE_UNDONE,
            due.stream().anyMatch(it -> it.attempts().contains(call)),
            call,
            "undoes nothing of",
            end);
      }
    }
    long lastEffect =
        history.calls().stream()
            .filter(it -> it.applied() && !isUndo(it))
            .mapToLong(Call::arrived)
            .max()
            .orElse(0);
    for (int place = 0; place < due.size(); place++) {
      checkAttempts(due.get(place), lastEffect);
      checkEntry(due.get(place), undone.path(place));
      lastEffect =
          due.get(place).effects().stream().mapToLong(Call::arrived).min().orElse(Long.MAX_VALUE);
    }
    if (history.runbook().locks()) {
      checkExtent(end, due, undone);
    }
  }

  /** Last first. {@link GroupRules} hold these replies against the effects. */
  private List<Due> due() {
    var due = new ArrayList<Due>();
    for (int at = 0; at < history.steps().size(); at++) {
      if (history.runbook().steps().get(at) instanceof ToolStep step
          && step.has(ToolStep.Trait.UNDOABLE)) {
        JsonNode output = history.steps().get(at).path("output");
        List<JsonNode> replies = output.isArray() ? output.valueStream().toList() : List.of(output);
        for (int item = 0; item < replies.size(); item++) {
          if (replies.get(item).isObject()) {
            due.add(due(step, output.isArray() ? Integer.valueOf(item) : null, replies.get(item)));
          }
        }
      }
    }
    return due.reversed();
  }

  private Due due(ToolStep step, @Nullable Integer index, JsonNode reply) {
    return new Due(
        step,
        index,
        history.calls(PREFIX + step.id()).stream()
            .filter(call -> Objects.equals(World.indexIn(call.args()), index))
            .filter(call -> call.args().path("receipt").equals(reply.path("receipt")))
            .toList());
  }

  /** {@code due} is when the write before it took effect. */
  private void checkAttempts(Due undo, long due) {
    List<Call> attempts = undo.attempts();
    if (attempts.isEmpty()) {
      return;
    }
    history.check(
        Rule.WRITES_ARE_UNDONE,
        attempts.getFirst().arrived() >= due,
        attempts.getFirst(),
        "was not due until",
        due);
    history.check(
        Rule.CANCEL_STOPS_WRITES,
        cancels(false).noneMatch(it -> it.succeeded() && it.answered() < due),
        attempts,
        "followed a plain cancel");
    history.check(Rule.AT_MOST_ONCE, undo.effects().size() <= 1, undo.effects());
    String key = attempts.getFirst().key();
    history.check(
        Rule.SAME_ATTEMPTS,
        history.calls().stream().filter(it -> it.key().equals(key)).toList().equals(attempts),
        attempts);
    for (int i = 1; i < attempts.size(); i++) {
      Call earlier = attempts.get(i - 1);
      Call later = attempts.get(i);
      if (earlier.status() != 429 && !undo.step().tool().deduplicates()) {
        history.check(
            Rule.NO_BLIND_RESEND,
            cohort.resolves(history.id(), later.step(), "not_applied").stream()
                .anyMatch(
                    word -> word.asked() > earlier.arrived() && word.asked() < later.arrived()),
            earlier,
            later);
      }
    }
  }

  private void checkEntry(Due undo, JsonNode entry) {
    String status = entry.path("status").asText();
    history.check(
        Rule.EFFECT_IS_SHOWN,
        status.equals("completed") != undo.effects().isEmpty(),
        undo.effects(),
        entry);
    if (!entry.isMissingNode()) {
      history.verdict().tally("undos " + status);
      history.check(
          Rule.WRITES_ARE_UNDONE,
          entry.path("id").asText().equals(undo.step().id())
              && entry.path("index").asInt(-1) == requireNonNullElse(undo.index(), -1)
              && (status.equals("completed") || undo.attempts().stream().anyMatch(Call::rejected)),
          entry,
          "is not",
          undo);
    }
  }

  private void checkExtent(Exchange end, List<Due> due, JsonNode undone) {
    boolean failed = end.workflowStatus().equals("failed");
    boolean hadCause =
        history.ranOutOfTime()
            || history.calls().stream().anyMatch(it -> it.rejected() && !isUndo(it))
            || cancels(true).anyMatch(Exchange::mayHaveActed);
    boolean may = hadCause && !end.workflowStatus().equals("completed");
    boolean must =
        failed
            || (cancels(true).anyMatch(Exchange::succeeded)
                && cancels(false).noneMatch(Exchange::mayHaveActed));
    boolean over =
        undone.size() == due.size()
            || undone.path(undone.size() - 1).path("status").asText().equals("failed");
    history.check(
        Rule.WRITES_ARE_UNDONE,
        undone.size() <= due.size()
            && (!must || over)
            && (may || due.stream().allMatch(it -> it.attempts().isEmpty())),
        end);
  }

  private Stream<Exchange> cancels(boolean undo) {
    return history.asked(Ask.CANCEL).stream().filter(it -> it.request().has("undo") == undo);
  }
}
