package dev.forkline.api.workflows;

import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.coordinator.Coordinator;
import dev.forkline.core.protocol.Reply;
import dev.forkline.core.protocol.Request;
import dev.forkline.core.state.Progress;
import dev.forkline.core.state.StepRecord;
import dev.forkline.runbook.Json;
import java.util.concurrent.CompletableFuture;

/** Tells whoever comes second to an approval who decided it, and how. */
final class EarlierDecision {
  private EarlierDecision() {}

  /** The reply to a decision, with more words if it is refused because the step is over. */
  static CompletableFuture<Reply> explain(
      Reply reply, Request.Decide decide, Coordinator coordinator) {
    if (!(reply instanceof Reply.Refused(var cause, var message))
        || cause != Reply.Cause.CONFLICT) {
      return CompletableFuture.completedFuture(reply);
    }
    return coordinator
        .ask(Request.Get.now(decide.key()))
        .handle(
            (state, _) ->
                state instanceof Reply.Found found
                    ? new Reply.Refused(cause, message + fate(found, decide.step()))
                    : reply);
  }

  private static String fate(Reply.Found found, String id) {
    for (StepRecord step : found.steps()) {
      Json output = step.output();
      // Only an approval has an object for its output, and no arguments.
      if (step.id().equals(id)
          && step.args() == null
          && output != null
          && output.standIn() == null
          && output.tree().has("approved")) {
        JsonNode word = output.tree();
        String comment = word.path("comment").asText();
        return " %s %s it at %s%s"
            .formatted(
                word.path("by").asText(),
                word.path("approved").asBoolean() ? "approved" : "refused",
                word.path("at").asText(),
                comment.isEmpty() ? "." : ": " + comment);
      }
    }
    Progress.Stop stop = found.progress().stop();
    return stop == null || stop.by() == null
        ? ""
        : " " + stop.by() + " has cancelled the workflow.";
  }
}
