package dev.forkline.api.workflows;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.forkline.api.http.Answer;
import dev.forkline.api.http.ApiLimits;
import dev.forkline.api.http.Exchange;
import dev.forkline.api.http.Fields;
import dev.forkline.api.http.PieceSource;
import dev.forkline.api.http.ProblemException;
import dev.forkline.api.observe.Tracing;
import dev.forkline.core.protocol.Reply;
import dev.forkline.core.protocol.Request;
import dev.forkline.core.state.Mode;
import dev.forkline.core.state.Priority;
import dev.forkline.core.state.Status;
import dev.forkline.core.state.WorkflowKey;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.Limits;
import dev.forkline.runbook.Names;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The routes of one workflow. They are the hot path, so only a timeline takes a thread. */
public final class Workflows {
  private static final Json NO_INPUT = Json.parse("{}");

  private final Tracing tracing;

  public Workflows(Tracing tracing) {
    this.tracing = tracing;
  }

  public CompletableFuture<Answer> submit(Exchange exchange) {
    WorkflowKey key = key(exchange);
    return ask(exchange, submission(exchange, tracing.begin(key, exchange.header("traceparent"))));
  }

  public static CompletableFuture<Answer> prepare(Exchange exchange) {
    Request.Submit submit = submission(exchange, null);

    var prepare =
        new Request.Prepare(
            submit.key(), submit.runbook(), submit.input(), submit.mode(), Map.of(), 0);
    return exchange
        .coordinator()
        .ask(prepare)
        .thenApply(
            reply -> {
              if (reply instanceof Reply.Refused refused) {
                throw Replies.problem(refused);
              }
              return new Answer.Document(202, Map.of());
            });
  }

  private static Request.Submit submission(Exchange exchange, @Nullable String traceParent) {
    WorkflowKey key = key(exchange);
    Fields body =
        exchange
            .bodyWithNamed("input", Limits.MAX_INPUT_BYTES)
            .only("runbook", "input", "mode", "dry_run", "priority");
    Priority priority = body.choice("priority", Priority.NORMAL);

    return new Request.Submit(
            key,
            body.text("runbook", Names.NAME),
            body.json("input", NO_INPUT, Limits.MAX_INPUT_BYTES),
            body.choice("mode", Mode.SPECULATIVE),
            body.flag("dry_run", false),
            exchange.token().name(),
            traceParent)
        .withPriority(priority);
  }

  public static CompletableFuture<Answer> get(Exchange exchange) {
    Fields query = exchange.query();
    var get =
        new Request.Get(
            key(exchange),
            query.has("from") ? query.integer("from", 0, Integer.MAX_VALUE) : 0,
            query.has("wait")
                ? Math.min(query.durationMillis("wait"), ApiLimits.MAX_WAIT_MILLIS)
                : 0,
            query.choice("while", Status.RUNNING),
            query.has("after") ? query.integer("after", 0, Integer.MAX_VALUE) : Integer.MAX_VALUE);
    if (get.waitMillis() == 0) {
      return ask(exchange, get);
    }
    return exchange
        .park(() -> exchange.coordinator().ask(get))
        .thenCompose(
            reply -> {
              exchange.readmit(); // Even a refusal tells something of the workflow.
              return show(exchange, reply);
            });
  }

  public static CompletableFuture<Answer> timeline(Exchange exchange) {
    return exchange
        .coordinator()
        .ask(Request.Get.now(key(exchange)))
        .thenApply(Replies::found)
        .thenApplyAsync(
            found -> {
              var source = new PieceSource(exchange.coordinator(), found.submission());
              return Answer.ok(Timeline.of(found, source::load));
            },
            Thread::startVirtualThread);
  }

  public static CompletableFuture<Answer> cancel(Exchange exchange) {
    // An emergency stop takes any body, but must not pass for a rehearsal.
    if (new String(exchange.bodyBytes(), UTF_8).contains("\"dry_run\"")) {
      throw ProblemException.invalid(
          "A cancel has no \"dry_run\". POST /bulk/cancel gives a preview.");
    }
    return ask(exchange, new Request.Cancel(key(exchange), exchange.token().name()));
  }

  public static CompletableFuture<Answer> resolve(Exchange exchange) {
    Fields body =
        exchange
            .body("output", Limits.MAX_OUTPUT_BYTES)
            .only("step", "attempt", "outcome", "output", "force", "send_rest");
    Settlement settlement = Settlement.read(body);
    Request.Resolve word = settlement.of(key(exchange), body, exchange);
    OutputTrial trial = OutputTrial.of(settlement, exchange);
    if (trial == null) {
      return ask(exchange, word);
    }
    return exchange
        .coordinator()
        .ask(Bulk.withoutSteps(word.key()))
        .thenComposeAsync(
            state -> {
              String refusal = trial.refusal(word, state);
              if (refusal != null) {
                throw ProblemException.invalid(refusal);
              }
              exchange.readmit();
              return ask(exchange, word);
            },
            Thread::startVirtualThread);
  }

  public static CompletableFuture<Answer> decide(Exchange exchange, boolean approved) {
    Fields body = exchange.body().only("step", "comment");
    return ask(
        exchange,
        new Request.Decide(
            key(exchange),
            body.text("step", Names.STEP_ID),
            approved,
            body.comment("comment"),
            exchange.token().name()));
  }

  public static CompletableFuture<Answer> resume(Exchange exchange) {
    exchange.body().only();
    return ask(exchange, new Request.Resume(key(exchange), exchange.token().name()));
  }

  static WorkflowKey key(Exchange exchange) {
    return new WorkflowKey(exchange.namespace(), exchange.path("id"));
  }

  private static CompletableFuture<Answer> ask(Exchange exchange, Request request) {
    return exchange.coordinator().ask(request).thenCompose(reply -> show(exchange, reply));
  }

  private static CompletableFuture<Answer> show(Exchange exchange, Reply reply) {
    Reply.Found found = Replies.found(reply);
    var source = new PieceSource(exchange.coordinator(), found.submission());
    return WorkflowView.of(found, exchange)
        .thenCompose(view -> exchange.show(found.created() ? 201 : 200, view, source));
  }
}
