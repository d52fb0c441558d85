package dev.forkline.api.workflows;

import dev.forkline.api.http.Answer;
import dev.forkline.api.http.ApiLimits;
import dev.forkline.api.http.Exchange;
import dev.forkline.api.http.Fields;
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
public final class Bulk {
  private static final int AT_ONCE = 50;

  /** About what one item costs while it waits for its leader. */
  private static final long THREAD_BYTES = 8 << 10;

  private Bulk() {}

  /**
   * @param leftOut the sharers that fit the filter, of writes whose senders do not
   */
  record Result(
      boolean preview, List<BulkItem> workflows, boolean more, @Nullable List<BulkItem> leftOut) {}

  public static Answer cancel(Exchange exchange) {
    Fields body = exchange.body();
    if (!body.has("workflows")) {
      body.only("status", "runbook", "since", "until", "restored", "workflows");
      return Answer.ok(BulkPreview.ofCancel(exchange, body));
    }
    List<Request.Cancel> requests =
        read(
            exchange,
            body.only("workflows"),
            (key, _) -> new Request.Cancel(key, exchange.token().name()));
    List<BulkItem> items = each(requests, request -> send(exchange, request));
    return report(
        exchange,
        items,
        "cancelled",
        item -> item.status() != Status.COMPLETED && item.status() != Status.FAILED);
  }

  public static Answer resolve(Exchange exchange) {
    Fields body = exchange.body();
    if (!body.has("workflows")) {
      body.only(
          "runbook",
          "step",
          "since",
          "until",
          "restored",
          "workflows",
          "outcome",
          "output",
          "force",
          "send_rest");
      return Answer.ok(BulkPreview.ofResolve(exchange, body));
    }
    var settlement =
        Settlement.read(body.only("workflows", "outcome", "output", "force", "send_rest"));
    List<Request.Resolve> requests =
        read(exchange, body, (key, item) -> settlement.of(key, item, exchange));
    var resolution = new BulkResolution(exchange, settlement);
    return report(exchange, resolution.settle(requests), "resolved", _ -> true);
  }

  /** The whole list is read first, so that a mistake in it changes nothing. */
  private static <R> List<R> read(
      Exchange exchange, Fields body, BiFunction<WorkflowKey, Fields, R> request) {
    List<Fields> items = body.objects("workflows", ApiLimits.MAX_PAGE_ITEMS);
    exchange.hold(Math.min(items.size(), AT_ONCE) * THREAD_BYTES);
    return items.stream().map(item -> request.apply(BulkItem.key(exchange, item), item)).toList();
  }

  private static Answer report(
      Exchange exchange, List<BulkItem> items, String verb, Predicate<BulkItem> changed) {
    long count = items.stream().filter(item -> item.error() == null).filter(changed).count();
    if (count > 0) {
      exchange.changes().note("%s %d workflows at once".formatted(verb, count));
    }
    return Answer.ok(
        new Result(
            false,
            exchange.followsAnUnansweredTry()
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
  static Reply look(Exchange exchange, WorkflowKey key) {
    return exchange.coordinator().ask(withoutSteps(key)).join();
  }

  static Request.Get withoutSteps(WorkflowKey key) {
    return new Request.Get(key, Integer.MAX_VALUE, 0, Status.RUNNING, 0);
  }

  static BulkItem send(Exchange exchange, Request request) {
    return CompletableFuture.runAsync(exchange::readmit, Runnable::run)
        .thenCompose(_ -> exchange.coordinator().ask(request))
        .thenApply(
            reply ->
                reply instanceof Reply.Expired && request instanceof Request.Resolve
                    ? BulkItem.bare(request.key())
                    : BulkItem.of(Replies.found(reply)))
        .exceptionally(failure -> BulkItem.refused(request.key(), failure))
        .join();
  }
}
