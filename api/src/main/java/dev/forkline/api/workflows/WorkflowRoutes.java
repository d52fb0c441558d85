package dev.forkline.api.workflows;

import dev.forkline.api.http.ApiAnswer;
import dev.forkline.api.http.ApiLimits;
import dev.forkline.api.http.ApiRequest;
import dev.forkline.api.http.PieceSource;
import dev.forkline.api.http.ProblemException;
import dev.forkline.api.http.RequestFields;
import dev.forkline.api.observe.NotEarlyReads;
import dev.forkline.api.observe.Tracing;
import dev.forkline.coordinator.catalog.Role;
import dev.forkline.coordinator.clock.ClusterClock;
import dev.forkline.core.protocol.Particulars;
import dev.forkline.core.protocol.Reply;
import dev.forkline.core.protocol.Request;
import dev.forkline.core.state.Mode;
import dev.forkline.core.state.Priority;
import dev.forkline.core.state.Status;
import dev.forkline.core.state.WorkflowKey;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.Limits;
import dev.forkline.runbook.Names;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The routes of one workflow. They are the hot path, so only a timeline takes a thread. */
public final class WorkflowRoutes {
  /** That field in JSON, YAML or a form. */
  private static final Json NO_INPUT = Json.parse("{}");

  private final Tracing tracing;

  public WorkflowRoutes(Tracing tracing) {
    this.tracing = tracing;
  }

  public CompletableFuture<ApiAnswer> submit(ApiRequest apiRequest) {
    WorkflowKey key = key(apiRequest);
    boolean digests = apiRequest.query().flag("digests", false);
    Request.Get end = Request.Get.now(key).waiting(apiRequest.preferredWaitMillis());
    return apiRequest
        .coordinator()
        .ask(submission(apiRequest, tracing.begin(key, apiRequest.header("traceparent"))))
        .thenApply(RefusalProblems::found)
        .thenCompose(
            accepted ->
                end.waitMillis() == 0 || end.isMetBy(accepted.progress())
                    ? show(apiRequest, accepted, digests)
                    : showAfterWaiting(apiRequest, accepted, end, digests));
  }

  /**
   * The workflow exists, which neither a refusal of the wait nor the end of the token may hide. It
   * is then shown as it began.
   */
  private static CompletableFuture<ApiAnswer> showAfterWaiting(
      ApiRequest apiRequest, Reply.Found accepted, Request.Get end, boolean digests) {
    return CompletableFuture.completedFuture(end)
        .thenCompose(get -> apiRequest.park(() -> apiRequest.coordinator().ask(get)))
        .whenComplete((_, _) -> apiRequest.readmit())
        .handle((reply, _) -> reply instanceof Reply.Found later ? later : accepted)
        .thenCompose(
            found ->
                show(apiRequest, accepted.created(), found, digests)
                    .whenComplete((_, _) -> letGoOfSteps(found)));
  }

  public static CompletableFuture<ApiAnswer> prepare(ApiRequest apiRequest) {
    Request.Submit submit = submission(apiRequest, null);
    Integer version = submit.particulars() == null ? null : submit.particulars().version();
    return version == null
        ? prepare(apiRequest, submit)
        : CompletableFuture.runAsync(
                () -> requireLatest(apiRequest, submit.runbook(), version),
                Thread::startVirtualThread)
            .thenCompose(_ -> prepare(apiRequest, submit));
  }

  private static void requireLatest(ApiRequest apiRequest, String runbook, int version) {
    var defined = apiRequest.definitions().runbooks().get(runbook);
    if (defined != null && defined.current().version() != version) {
      throw new ProblemException(
          apiRequest.caller().may(Role.ADMIN) ? 400 : 403,
          "Only the latest version, %d, can be prepared.".formatted(defined.current().version()));
    }
  }

  private static CompletableFuture<ApiAnswer> prepare(
      ApiRequest apiRequest, Request.Submit submit) {

    var prepare =
        new Request.Prepare(
            submit.key(), submit.runbook(), submit.input(), submit.mode(), Map.of(), 0);
    return apiRequest
        .coordinator()
        .ask(prepare)
        .thenApply(
            reply -> {
              if (reply instanceof Reply.Refused refused) {
                throw RefusalProblems.problem(refused);
              }
              return new ApiAnswer.Document(202, Map.of());
            });
  }

  private static Request.Submit submission(ApiRequest apiRequest, @Nullable String traceParent) {
    WorkflowKey key = key(apiRequest);
    RequestFields body =
        apiRequest
            .bodyWithNamed("input", Limits.MAX_INPUT_BYTES)
            .only("runbook", "input", "mode", "dry_run", "priority", "labels", "version");
    var particulars =
        new Particulars(
            LabelFields.read(body),
            false,
            body.has("version") ? body.integer("version", 1, Integer.MAX_VALUE) : null,
            apiRequest.caller().may(Role.ADMIN));
    if (!particulars.labels().isEmpty() || particulars.version() != null) {
      LabelFields.requireUpgraded(apiRequest, "A submission with \"labels\" or \"version\"");
    }
    Priority priority = body.choice("priority", Priority.NORMAL);

    return new Request.Submit(
            key,
            body.text("runbook", Names.NAME),
            body.json("input", NO_INPUT, Limits.MAX_INPUT_BYTES),
            body.choice("mode", Mode.SPECULATIVE),
            body.flag("dry_run", false),
            apiRequest.caller().name(),
            traceParent)
        .withPriority(priority)
        .with(particulars);
  }

  public static CompletableFuture<ApiAnswer> get(ApiRequest apiRequest) {
    RequestFields query = apiRequest.query();
    var get =
        new Request.Get(
            key(apiRequest),
            query.has("from") ? query.integer("from", 0, Integer.MAX_VALUE) : 0,
            query.has("wait")
                ? Math.min(query.durationMillis("wait"), ApiLimits.MAX_WAIT_MILLIS)
                : 0,
            query.choice("while", Status.RUNNING),
            query.has("after") ? query.integer("after", 0, Integer.MAX_VALUE) : Integer.MAX_VALUE);
    boolean digests = query.flag("digests", false);
    return get.waitMillis() == 0
        ? apiRequest.coordinator().ask(get).thenCompose(reply -> show(apiRequest, reply, digests))
        : poll(apiRequest, get, digests);
  }

  private static CompletableFuture<ApiAnswer> poll(
      ApiRequest apiRequest, Request.Get get, boolean digests) {
    long until = ClusterClock.monotonicMillis() + get.waitMillis();
    return apiRequest
        .park(() -> apiRequest.coordinator().ask(get))
        .thenCompose(
            reply -> {
              apiRequest.readmit(); // Even a refusal tells something of the workflow.
              long left = until - ClusterClock.monotonicMillis();
              // A leader also answers when a group's doubts change, as event streams need.
              return left > 0
                      && reply instanceof Reply.Found found
                      && get.whileStatus() == Status.IN_DOUBT
                      && !get.isMetBy(found.progress())
                  ? poll(apiRequest, get.waiting(left), digests)
                  : show(apiRequest, reply, digests).whenComplete((_, _) -> letGoOfSteps(reply));
            });
  }

  /** The futures of a long wait are old, and the collector would copy all that they reach. */
  private static void letGoOfSteps(Reply shown) {
    if (shown instanceof Reply.Found found && found.steps() instanceof ArrayList<?> steps) {
      steps.clear();
    }
  }

  public static CompletableFuture<ApiAnswer> timeline(ApiRequest apiRequest) {
    return apiRequest
        .coordinator()
        .ask(Request.Get.now(key(apiRequest)))
        .thenApply(RefusalProblems::found)
        .thenApplyAsync(
            found -> {
              var source = new PieceSource(apiRequest.coordinator(), found.submission());
              var late = new NotEarlyReads(apiRequest.coordinator(), apiRequest.namespace());
              return ApiAnswer.ok(
                  Timeline.of(found, source::load, late.of(found.submission().runbook())));
            },
            Thread::startVirtualThread);
  }

  public static CompletableFuture<ApiAnswer> cancel(ApiRequest apiRequest) {
    return ask(apiRequest, CancelBody.read(apiRequest));
  }

  public static CompletableFuture<ApiAnswer> resolve(ApiRequest apiRequest) {
    RequestFields body =
        apiRequest
            .body("output", Limits.MAX_OUTPUT_BYTES)
            .only("step", "index", "attempt", "outcome", "output", "force", "send_rest", "new_key");
    Settlement settlement = Settlement.read(body);
    Request.Resolve word = settlement.of(key(apiRequest), body, apiRequest);
    OutputTrial trial = OutputTrial.of(settlement, apiRequest);
    if (trial == null) {
      return ask(apiRequest, word);
    }
    return apiRequest
        .coordinator()
        .ask(BulkRoutes.withoutSteps(word.key()))
        .thenComposeAsync(
            state -> {
              String refusal = trial.refusal(word, state);
              if (refusal != null) {
                throw ProblemException.invalid(refusal);
              }
              apiRequest.readmit();
              return ask(apiRequest, word);
            },
            Thread::startVirtualThread);
  }

  public static CompletableFuture<ApiAnswer> decide(ApiRequest apiRequest, boolean approved) {
    RequestFields body = apiRequest.body().only("step", "comment");
    Set<String> groups = apiRequest.caller().groups();
    var decide =
        new Request.Decide(
            key(apiRequest),
            body.text("step", Names.FULL_STEP_ID),
            approved,
            body.comment("comment"),
            apiRequest.caller().name(),
            groups.isEmpty() ? null : List.copyOf(groups));
    return apiRequest
        .coordinator()
        .ask(decide)
        .thenCompose(reply -> EarlierDecision.explain(reply, decide, apiRequest.coordinator()))
        .thenCompose(reply -> show(apiRequest, reply));
  }

  public static CompletableFuture<ApiAnswer> resume(ApiRequest apiRequest) {
    apiRequest.body().only();
    return ask(apiRequest, new Request.Resume(key(apiRequest), apiRequest.caller().name()));
  }

  static WorkflowKey key(ApiRequest apiRequest) {
    return new WorkflowKey(apiRequest.namespace(), apiRequest.path("id"));
  }

  private static CompletableFuture<ApiAnswer> ask(ApiRequest apiRequest, Request request) {
    return apiRequest.coordinator().ask(request).thenCompose(reply -> show(apiRequest, reply));
  }

  private static CompletableFuture<ApiAnswer> show(ApiRequest apiRequest, Reply reply) {
    return show(apiRequest, reply, false);
  }

  private static CompletableFuture<ApiAnswer> show(
      ApiRequest apiRequest, Reply reply, boolean digests) {
    Reply.Found found = RefusalProblems.found(reply);
    return show(apiRequest, found.created(), found, digests);
  }

  private static CompletableFuture<ApiAnswer> show(
      ApiRequest apiRequest, boolean created, Reply.Found found, boolean digests) {
    var source = new PieceSource(apiRequest.coordinator(), found.submission());
    var shown =
        digests
            ? WorkflowView.withDigests(found, source, apiRequest)
            : WorkflowView.of(found, apiRequest);
    return shown.thenCompose(view -> apiRequest.show(created ? 201 : 200, view, source));
  }
}
