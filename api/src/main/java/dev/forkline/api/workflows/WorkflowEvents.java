package dev.forkline.api.workflows;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.forkline.api.http.ApiAnswer;
import dev.forkline.api.http.ApiRequest;
import dev.forkline.api.http.PieceSource;
import dev.forkline.api.http.ProblemException;
import dev.forkline.api.http.ServerEvent;
import dev.forkline.core.protocol.Reply;
import dev.forkline.core.protocol.Request;
import dev.forkline.core.state.Status;
import dev.forkline.core.state.StepRecord;
import dev.forkline.core.state.WorkflowKey;
import java.util.ArrayList;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Follows one workflow as server-sent events, by one long poll after another. The next is made only
 * when the client has taken the last one's events, so a slow reader holds no backlog.
 */
public final class WorkflowEvents {
  private static final long KEEP_ALIVE_MILLIS = 15_000;

  /** Much of a state changes without waking a long poll, such as which members have settled. */
  private static final long REFRESH_MILLIS = 2_000;

  private final ApiRequest apiRequest;
  private final WorkflowKey key;
  private final boolean statuses;
  private final CompletableFuture<ApiAnswer> done = new CompletableFuture<>();
  private int sent;
  private @Nullable Status shown;
  private @Nullable WorkflowView told;

  private WorkflowEvents(ApiRequest apiRequest) {
    this.apiRequest = apiRequest;
    key = WorkflowRoutes.key(apiRequest);
    statuses = apiRequest.query().flag("statuses", false);
    String last = requireNonNullElse(apiRequest.header("Last-Event-ID"), "").strip();
    if (!last.matches("[0-9]{0,9}")) {
      throw ProblemException.invalid(
          "Last-Event-ID must be the id of an earlier event, which is a count of steps.");
    }
    sent = last.isEmpty() ? 0 : Integer.parseInt(last);
  }

  public static CompletableFuture<ApiAnswer> follow(ApiRequest apiRequest) {
    var stream = new WorkflowEvents(apiRequest);
    stream.poll();
    return stream.done;
  }

  private void poll() {
    var get =
        new Request.Get(
            key,
            sent,
            shown == null ? 0 : waitMillis(),
            requireNonNullElse(shown, Status.RUNNING),
            sent);
    apiRequest
        .park(() -> apiRequest.coordinator().ask(get))
        .thenCompose(reply -> relay(RefusalProblems.found(reply)))
        .whenComplete(
            (_, failure) -> {
              if (failure != null) {
                done.completeExceptionally(failure);
              } else if (requireNonNull(shown).isEnded()) {
                done.complete(ApiAnswer.NO_CONTENT);
              } else {
                poll();
              }
            });
  }

  private long waitMillis() {
    boolean busy =
        told != null
            && (shown != Status.WAITING || told.members() != null || told.carriedDoubts() != null);
    return busy ? REFRESH_MILLIS : KEEP_ALIVE_MILLIS;
  }

  private CompletableFuture<?> relay(Reply.Found found) {
    apiRequest.readmit();
    var source = new PieceSource(apiRequest.coordinator(), found.submission());
    var events = new ArrayList<ServerEvent>();
    boolean whole = found.steps().size() == found.progress().committed();
    for (StepRecord step : found.steps()) {
      events.add(new ServerEvent("step", ++sent, StepView.of(step)));
    }
    shown = found.progress().status();
    if (!shown.isEnded()) {
      if (!statuses) {
        return apiRequest.send(events, source);
      }
      return WorkflowView.withoutSteps(found, apiRequest)
          .thenCompose(
              state -> {
                // The status alone would miss one approval that follows another.
                if (!state.equals(told)) {
                  events.add(new ServerEvent("status", null, state));
                  told = state;
                }
                return apiRequest.send(events, source);
              });
    }
    CompletableFuture<Reply> last =
        whole
            ? CompletableFuture.completedFuture(found)
            : apiRequest.coordinator().ask(Request.Get.now(key));
    return last.thenCompose(reply -> WorkflowView.of(RefusalProblems.found(reply), apiRequest))
        .thenCompose(
            state -> {
              events.add(new ServerEvent("end", null, state));
              return apiRequest.send(events, source);
            });
  }
}
