package dev.forkline.faults.check;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.forkline.faults.record.Ask;
import dev.forkline.faults.record.Exchange;
import dev.forkline.faults.record.Rule;
import dev.forkline.faults.workload.Tool;
import dev.forkline.faults.workload.ToolStep;
import java.util.List;
import java.util.stream.Stream;

/** Judges the parts of an ended workflow's state that promise 4 allows to change. */
record PostscriptRules(History history, Cohort cohort) {
  /** The rest of a state, which may not. */
  static JsonNode without(Exchange state) {
    return state.body() instanceof ObjectNode body
        ? body.deepCopy()
            .without(List.of("in_doubt", "doubts", "undelivered_notices", "resolved_later"))
        : state.body();
  }

  void check() {
    List<Exchange> ends =
        history.states().stream().filter(it -> it.showsEnd() && it.ask() != Ask.RESTORED).toList();
    for (Exchange end : ends) {
      JsonNode body = end.body();
      Stream.concat(Stream.ofNullable(body.get("in_doubt")), body.path("doubts").valueStream())
          .forEach(doubt -> require(outlastsAnEnd(doubt, end), "cannot be in doubt", doubt, end));
      for (JsonNode notice : body.path("undelivered_notices")) {
        require(isOwed(notice, end), "owes no such notice", notice, end);
        require(tellsItsFate(notice), "misreports", notice, end);
      }
      for (JsonNode word : words(end)) {
        require(wasGiven(word, end), "nobody resolved", word, end);
        ends.stream()
            .filter(later -> later.asked() > end.answered())
            .forEach(later -> require(words(later).contains(word), "has lost", word, later));
      }
    }
  }

  private boolean outlastsAnEnd(JsonNode doubt, Exchange end) {
    String id = doubt.path("step").asText();
    JsonNode entry = entry(id, end);
    boolean holdsAKey =
        !entry.path("status").asText().equals("completed")
            && history.runbook().steps().stream()
                .anyMatch(it -> it.id().equals(id) && it instanceof ToolStep step && step.shared());
    boolean carriedOn =
        entry.path("status").asText().equals("in_doubt") && entry.path("carried_on").asBoolean();
    return id.startsWith("notice:") || holdsAKey || carriedOn;
  }

  private boolean isOwed(JsonNode notice, Exchange end) {
    return notice.path("tool").asText().equals(Tool.NOTICE.id())
        && (end.workflowStatus().equals("failed") || history.runbook().tellsDoubts());
  }

  /** One that its tool got never fails. A state does not tell several notices apart. */
  private boolean tellsItsFate(JsonNode notice) {
    boolean arrived =
        !history.runbook().tellsDoubts()
            && history.calls().stream().anyMatch(call -> call.tool().equals(Tool.NOTICE.id()));
    return !notice.path("error").asText().isBlank()
        && switch (notice.path("status").asText()) {
          case "sending", "in_doubt" -> true;
          case "failed" -> !arrived;
          default -> false;
        };
  }

  private boolean wasGiven(JsonNode word, Exchange end) {
    String step = word.path("step").asText();
    String sender = entry(step, end).path("shared_from").asText(history.id());
    return cohort.resolves(sender, step, word.path("resolved").path("outcome").asText()).stream()
        .anyMatch(resolve -> resolve.asked() < end.answered());
  }

  private static List<JsonNode> words(Exchange end) {
    return end.body().path("resolved_later").valueStream().toList();
  }

  private static JsonNode entry(String step, Exchange end) {
    return end.steps()
        .valueStream()
        .filter(entry -> entry.path("id").asText().equals(step))
        .findAny()
        .orElse(MissingNode.getInstance());
  }

  private void require(boolean held, String otherwise, JsonNode part, Exchange end) {
    history.check(Rule.ENTRIES_NEVER_CHANGE, held, otherwise + ":", part, "in", end);
  }
}
