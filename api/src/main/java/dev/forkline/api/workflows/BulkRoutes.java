package dev.forkline.api.workflows;

import dev.forkline.api.http.ApiAnswer;
import dev.forkline.api.http.ApiLimits;
import dev.forkline.api.http.ApiRequest;
import dev.forkline.api.http.RequestFields;
import dev.forkline.core.protocol.Reply;
import dev.forkline.core.protocol.Request;
import dev.forkline.core.state.Status;
import dev.forkline.core.state.WorkflowKey;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/**
 * Cancels or resolves many workflows. A filter only ever gives a preview. Acting takes the
 * preview's list, so nothing that began to fit the filter afterwards is touched unseen.
 */
public final class BulkRoutes {
  private static final int AT_ONCE = 50;

  /** About what one item costs while it waits for its leader. */
  private static final long THREAD_BYTES = 8 << 10;

  private BulkRoutes() {}

  /**
   * @param leftOut the sharers that fit the filter, of writes whose senders do not, and those that
   *     an {@link UndoQuestion} keeps back
   */
  record Result(
      boolean preview, List<BulkItem> workflows, boolean more, @Nullable List<BulkItem> leftOut) {}

  public static ApiAnswer cancel(ApiRequest apiRequest) {
    RequestFields body = apiRequest.body();
    if (!body.has("workflows")) {
      body.only("status", "runbook", "labels", "since", "until", "restored", "workflows");
      return ApiAnswer.ok(BulkPreview.ofCancel(apiRequest, body));
    }
    List<Request.Cancel> requests =
        read(
            apiRequest,
            body.only("workflows"),
            (key, _) -> new Request.Cancel(key, apiRequest.caller().name()));
    List<BulkItem> items = each(requests, request -> cancel(apiRequest, request));
    return report(
        apiRequest,
        items,
        "cancelled",
        item ->
            item.hasDroppedNotices()
                || (item.status() != Status.COMPLETED && item.status() != Status.FAILED));
  }

  private static BulkItem cancel(ApiRequest apiRequest, Request.Cancel request) {
    if (apiRequest.coordinator().catalog().restore() == null) {
      return send(apiRequest, request);
    }
    BulkItem before = send(apiRequest, withoutSteps(request.key()));
    BulkItem after = send(apiRequest, request);
    return before.showsAKeptNotice() && after.error() == null ? after.droppingNotices() : after;
  }

  public static ApiAnswer resolve(ApiRequest apiRequest) {
    RequestFields body = apiRequest.body();
    if (!body.has("workflows")) {
      body.only(
          "runbook",
          "labels",
          "step",
          "since",
          "until",
          "restored",
          "workflows",
          "outcome",
          "output",
          "force",
          "send_rest",
          "not_undone",
          "new_key");
      return ApiAnswer.ok(BulkPreview.ofResolve(apiRequest, body));
    }
    var settlement =
        Settlement.read(
            body.only(
                "workflows", "outcome", "output", "force", "send_rest", "not_undone", "new_key"));
    List<Request.Resolve> requests =
        read(apiRequest, body, (key, item) -> settlement.of(key, item, apiRequest));
    var resolution = new BulkResolution(apiRequest, settlement, UndoQuestion.read(body));
    return report(apiRequest, resolution.settle(requests), "resolved", _ -> true);
  }

  /** The whole list is read first, so that a mistake in it changes nothing. */
  private static <R> List<R> read(
      ApiRequest apiRequest,
      RequestFields body,
      BiFunction<WorkflowKey, RequestFields, R> request) {
    List<RequestFields> items = body.objects("workflows", ApiLimits.MAX_PAGE_ITEMS);
    apiRequest.hold(Math.min(items.size(), AT_ONCE) * THREAD_BYTES);
    return items.stream().map(item -> request.apply(BulkItem.key(apiRequest, item), item)).toList();
  }

  private static ApiAnswer report(
      ApiRequest apiRequest, List<BulkItem> items, String verb, Predicate<BulkItem> changed) {
    long count = items.stream().filter(item -> item.error() == null).filter(changed).count();
    if (count > 0) {
      apiRequest.changes().note("%s %d workflows at once".formatted(verb, count));
    }
    return ApiAnswer.ok(
        new Result(
            false,
            apiRequest.followsAnUnansweredTry()
                ? items.stream().map(BulkItem::unsure).toList()
                : items,
            false,
            null));
  }

  /** Does some work that blocks for several things at a time. */
  static <T, R> List<R> each(List<T> things, Function<T, R> work) {
    return things.stream().gather(Gatherers.mapConcurrent(AT_ONCE, work)).toList();
  }

  /** A workflow's state without its steps. It blocks. */
  static Reply look(ApiRequest apiRequest, WorkflowKey key) {
    return apiRequest.coordinator().ask(withoutSteps(key)).join();
  }

  static Request.Get withoutSteps(WorkflowKey key) {
    return new Request.Get(key, Integer.MAX_VALUE, 0, Status.RUNNING, 0);
  }

  static BulkItem send(ApiRequest apiRequest, Request request) {
    return CompletableFuture.runAsync(apiRequest::readmit, Runnable::run)
        .thenCompose(_ -> apiRequest.coordinator().ask(request))
        .thenApply(
            reply ->
                reply instanceof Reply.Expired && request instanceof Request.Resolve
                    ? BulkItem.bare(request.key())
                    : BulkItem.of(RefusalProblems.found(reply)))
        .exceptionally(failure -> BulkItem.refused(request.key(), failure))
        .join();
  }
}
