package dev.forkline.api.alerts;

import dev.forkline.coordinator.Coordinator;
import dev.forkline.core.protocol.Handover;
import dev.forkline.core.protocol.Reply;
import dev.forkline.core.protocol.Request;
import dev.forkline.core.state.WorkflowKey;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.route.Route;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Takes a pending alert and its firing to the same preparation. A workflow's id holds the time at
 * which its alert fired, so the preparation has an id of its own, made of its route and input.
 */
final class AlertPreparations {
  /** All that a missing or slow shard may add to a page. */
  private static final long CLAIM_MILLIS = 250;

  private static final int DIGEST_CHARS = 16;

  private AlertPreparations() {}

  static Request.Prepare request(
      String namespace, Route route, Map<String, String> labels, Json input, long dueIn) {
    return new Request.Prepare(
        key(namespace, route, input),
        route.runbook(),
        input,
        AlertRoutes.modeOf(route),
        labels,
        dueIn);
  }

  /** What has been read for a firing alert's workflow, or null. It blocks. */
  static @Nullable Handover claim(
      Coordinator coordinator, Route route, Alert alert, Request.Submit submit) {
    if (route.prepare() == null) {
      return null;
    }
    WorkflowKey key = key(submit.key().namespace(), route, submit.input());
    Reply reply =
        coordinator
            .ask(new Request.ClaimPreparation(key, alert.labels(), submit.key().id()), CLAIM_MILLIS)
            .orTimeout(CLAIM_MILLIS, TimeUnit.MILLISECONDS)
            .exceptionally(_ -> new Reply.Prepared(null))
            .join();
    return reply instanceof Reply.Prepared prepared ? prepared.handover() : null;
  }

  private static WorkflowKey key(String namespace, Route route, Json input) {
    String digest = Json.array(List.of(route.source(), input)).digest();
    return new WorkflowKey(
        namespace, route.runbook() + ".pending." + digest.substring(0, DIGEST_CHARS));
  }
}
