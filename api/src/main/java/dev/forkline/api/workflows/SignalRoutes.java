package dev.forkline.api.workflows;

import dev.forkline.api.http.ApiAnswer;
import dev.forkline.api.http.ApiRequest;
import dev.forkline.api.http.ProblemException;
import dev.forkline.core.codec.Formats;
import dev.forkline.core.protocol.Reply;
import dev.forkline.core.protocol.Request;
import dev.forkline.core.shard.term.Digests;
import dev.forkline.core.state.WorkflowKey;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.Limits;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Takes signals. Their senders may not read workflows, so no answer shows anything of one. */
public final class SignalRoutes {
  private SignalRoutes() {}

  public static CompletableFuture<ApiAnswer> post(ApiRequest apiRequest) {
    if (apiRequest.coordinator().format() < Formats.SIXTH) {
      throw new ProblemException(503, Formats.needsUpgrade("A signal"));
    }
    WorkflowKey key = WorkflowRoutes.key(apiRequest);
    String step = apiRequest.path("step");
    return apiRequest
        .coordinator()
        .ask(
            apiRequest.<Request>bodyAsValue(
                Limits.MAX_OUTPUT_BYTES, body -> request(key, step, body)))
        .thenApply(
            reply -> {
              if (reply instanceof Reply.Refused refused) {
                throw RefusalProblems.problem(refused);
              }
              return ApiAnswer.ok(Map.of());
            });
  }

  /** The digest is made here, since a leader's turn is too dear for it. */
  public static Request.Signal request(WorkflowKey key, String step, Json body) {
    return new Request.Signal(key, step, body, Digests.ofValue(body), null);
  }
}
