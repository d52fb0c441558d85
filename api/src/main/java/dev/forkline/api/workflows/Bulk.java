package dev.forkline.api.workflows;

import dev.forkline.api.http.Answer;
import dev.forkline.api.http.ApiLimits;
import dev.forkline.api.http.Exchange;
import dev.forkline.api.http.Fields;
import dev.forkline.api.http.ProblemException;
import dev.forkline.core.protocol.Reply;
import dev.forkline.core.protocol.Request;
import dev.forkline.core.state.Status;
import dev.forkline.core.state.WorkflowKey;
import dev.forkline.runbook.Names;
import dev.forkline.store.Span;
import dev.forkline.store.Summary;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BiFunction;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/**
 * Cancels or resolves many workflows. A filter only ever gives a preview. Acting takes the
 * preview's list, so nothing that began to fit the filter afterwards is touched unseen.
 */
public final class Bulk {
  private static final int AT_ONCE = 50;

  private Bulk() {}

  private record Item(
      String id,
      String namespace,
      @Nullable String runbook,
      @Nullable Status status,
      @Nullable String step,
      @Nullable Integer attempt,
      @Nullable Boolean restored,
      @Nullable String error) {

    static Item of(WorkflowKey key, String runbook, Status status, @Nullable DoubtView doubt) {
      return new Item(
          key.id(),
          key.namespace(),
          runbook,
          status,
          doubt == null ? null : doubt.step(),
          doubt == null ? null : doubt.attempt(),
          doubt == null ? null : doubt.restored(),
          null);
    }

    static Item of(Reply.Found found) {
      return of(
          found.submission().key(),
          found.submission().runbook(),
          found.progress().status(),
          DoubtView.of(found));
    }

    static Item refused(WorkflowKey key, Throwable failure) {
      ProblemException problem = ProblemException.behind(failure);
      if (problem == null) {
        throw new CompletionException(failure);
      }
      return new Item(key.id(), key.namespace(), null, null, null, null, null, problem.detail());
    }
  }

  private record Result(boolean preview, List<Item> workflows, boolean more) {}

  public static Answer cancel(Exchange exchange) {
    Fields body = exchange.body();
    if (!body.has("workflows")) {
      body.only("status", "runbook", "since", "until", "restored", "workflows");
      return preview(exchange, body, EnumSet.of(Status.RUNNING, Status.WAITING, Status.IN_DOUBT));
    }
    body.only("workflows");
    return act(
        exchange, body, "cancelled", (key, _) -> new Request.Cancel(key, exchange.token().name()));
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
      return preview(exchange, body, EnumSet.of(Status.IN_DOUBT));
    }
    var settlement =
        Settlement.read(body.only("workflows", "outcome", "output", "force", "send_rest"));
    return act(exchange, body, "resolved", (key, item) -> settlement.of(key, item, exchange));
  }

  private static Answer preview(Exchange exchange, Fields body, Set<Status> allowed) {
    String step = body.has("step") ? body.text("step", Names.STEP_ID) : null;
    boolean onlyRestored = body.flag("restored", false);
    Span span = Filter.read(exchange, body, allowed).span(false, ApiLimits.MAX_PAGE_ITEMS + 1);
    var items = new ArrayList<Item>();
    while (items.size() <= ApiLimits.MAX_PAGE_ITEMS) {
      List<Summary> rows = exchange.coordinator().list(span).join();
      rows.stream()
          .map(
              row ->
                  Item.of(
                      row.key(), row.runbook(), row.status(), DoubtView.of(row.key(), row.phase())))
          .filter(item -> step == null || step.equals(item.step()))
          .filter(item -> !onlyRestored || item.restored() != null)
          .forEach(items::add);
      if (rows.size() < span.limit()) {
        break;
      }
      span = span.after(rows.getLast().key().namespace(), rows.getLast().cursor());
    }
    boolean more = items.size() > ApiLimits.MAX_PAGE_ITEMS;
    return Answer.ok(
        new Result(true, more ? items.subList(0, ApiLimits.MAX_PAGE_ITEMS) : items, more));
  }

  private static Answer act(
      Exchange exchange, Fields body, String verb, BiFunction<WorkflowKey, Fields, Request> ask) {
    // The whole list is read first, so that a mistake in it changes nothing.
    List<Request> requests =
        body.objects("workflows", ApiLimits.MAX_PAGE_ITEMS).stream()
            .map(item -> ask.apply(key(exchange, item), item))
            .toList();
    List<Item> items =
        requests.stream()
            .gather(Gatherers.mapConcurrent(AT_ONCE, request -> send(exchange, request)))
            .toList();
    exchange.note(
        "%s %d workflows at once"
            .formatted(verb, items.stream().filter(item -> item.error() == null).count()));
    return Answer.ok(new Result(false, items, false));
  }

  private static WorkflowKey key(Exchange exchange, Fields item) {
    String scope = exchange.scope();
    String namespace =
        scope == null || item.has("namespace") ? item.text("namespace", Names.NAME) : scope;
    if (scope != null && !scope.equals(namespace)) {
      throw item.wrong("namespace", "must be the path's. /v1/bulk spans namespaces");
    }
    return new WorkflowKey(namespace, item.text("id", Names.WORKFLOW_ID));
  }

  private static Item send(Exchange exchange, Request request) {
    return CompletableFuture.runAsync(exchange::readmit, Runnable::run)
        .thenCompose(_ -> exchange.coordinator().ask(request))
        .thenApply(reply -> Item.of(Replies.found(reply)))
        .exceptionally(failure -> Item.refused(request.key(), failure))
        .join();
  }
}
