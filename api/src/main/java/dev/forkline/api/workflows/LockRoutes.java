package dev.forkline.api.workflows;

import dev.forkline.api.http.ApiAnswer;
import dev.forkline.api.http.ApiRequest;
import dev.forkline.api.http.ProblemException;
import dev.forkline.api.http.RequestFields;
import dev.forkline.core.codec.Formats;
import dev.forkline.core.protocol.Reply;
import dev.forkline.core.protocol.Request;
import dev.forkline.core.state.WorkflowKey;
import dev.forkline.runbook.Limits;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Tells who holds a runbook's lock, and who waits for it. */
public final class LockRoutes {
  private LockRoutes() {}

  private record LockView(String key, @Nullable String holder, int waiting, List<String> next) {}

  public static CompletableFuture<ApiAnswer> get(ApiRequest apiRequest) {
    RequestFields query = apiRequest.query();
    String key = query.text("key");
    if (key.length() > Limits.MAX_LOCK_KEY_CHARS) {
      throw query.wrong("key", "must have at most " + Limits.MAX_LOCK_KEY_CHARS + " characters");
    }
    if (apiRequest.coordinator().catalog().format() < Formats.SIXTH) {
      throw new ProblemException(503, Formats.needsUpgrade("A lock"));
    }
    return apiRequest
        .coordinator()
        .ask(new Request.ReadLock(new WorkflowKey(apiRequest.namespace(), key)))
        .thenApply(
            reply -> {
              if (reply instanceof Reply.Refused refused) {
                throw RefusalProblems.problem(refused);
              }
              var line = (Reply.Lineup) reply;
              return ApiAnswer.ok(new LockView(key, line.holder(), line.waiting(), line.next()));
            });
  }
}
