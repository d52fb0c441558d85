package dev.forkline.api.alerts;

import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.api.http.ProblemException;
import dev.forkline.api.workflows.SignalRoutes;
import dev.forkline.coordinator.Coordinator;
import dev.forkline.core.protocol.Reply;
import dev.forkline.core.state.Firing;
import dev.forkline.core.state.WorkflowKey;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.Limits;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Hands a resolved alert to the workflow of its firing, as the signal that its route names. */
record ResolvedSignal(
    Coordinator coordinator, String namespace, Alert alert, String runbook, String step) {
  /** Returns the workflow that took it, if any did. It blocks. */
  @Nullable String send(@Nullable Firing latest, JsonNode delivered) {
    Json body;
    try {
      body = Json.inOrder(delivered, Limits.MAX_OUTPUT_BYTES);
    } catch (IllegalArgumentException tooLarge) {
      return null;
    }
    for (String id : addressees(latest)) {
      var key = new WorkflowKey(namespace, id);
      Reply reply = coordinator.ask(SignalRoutes.request(key, step, body)).join();
      if (!(reply instanceof Reply.Refused(var cause, var message))) {
        return id;
      }
      if (cause == Reply.Cause.OVERLOADED) {
        throw new ProblemException(503, message);
      }
    }
    return null;
  }

  /**
   * Only the latest firing is remembered, so an earlier one's workflow is known by its id alone.
   */
  private List<String> addressees(@Nullable Firing latest) {
    List<String> ofLatest =
        latest == null
            ? List.of()
            : Stream.concat(
                    Stream.ofNullable(latest.chosen()),
                    Stream.ofNullable(latest.response()).map(Firing.Response::workflow))
                .toList();
    if (latest != null && ends(latest)) {
      return ofLatest;
    }
    String own = alert.workflowId(runbook);
    return ofLatest.contains(own) ? List.of() : List.of(own);
  }

  private boolean ends(Firing firing) {
    Long endsAt = alert.endsAt();
    return firing.hasEnded()
        && (endsAt == null
            ? alert.startsAt() >= Math.min(firing.startsAt(), firing.latestStartsAt())
            : (endsAt >= firing.startsAt() || Objects.equals(endsAt, firing.endsAt())));
  }
}
