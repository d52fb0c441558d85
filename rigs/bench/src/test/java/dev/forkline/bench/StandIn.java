package dev.forkline.bench;

import static java.util.Objects.requireNonNull;

import dev.forkline.bench.audit.DigestedOutputs;
import dev.forkline.bench.oracle.Circumstances;
import dev.forkline.bench.oracle.Oracle;
import dev.forkline.bench.oracle.SerialRun;
import dev.forkline.bench.workload.Arrival;
import dev.forkline.bench.workload.Call;
import dev.forkline.bench.workload.Documents;
import dev.forkline.bench.workload.Workload;
import dev.forkline.bench.workload.World;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.Http2Settings;
import io.vertx.core.http.HttpClient;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpServerOptions;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.http.HttpServerResponse;
import io.vertx.core.http.PoolOptions;
import io.vertx.core.http.RequestOptions;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * A serial stand-in for a cluster, which can be told to break one promise. It takes its arguments
 * from the oracle, and makes real calls to the tools.
 */
final class StandIn implements AutoCloseable {
  enum Flaw {
    NONE,
    WRONG_OUTPUT,
    INVENTED_REPLY,
    DOUBLED_WRITE,
    EARLY_WRITE,
    IGNORED_KEY,
    OFTEN_UNAVAILABLE,
    NEVER_COMMITS,
    /** The same, and it has made a write twice. */
    STUCK_AFTER_DOUBLED_WRITE,
    ALWAYS_REFUSES,
    /** A workflow's first answer shows a step that later ones do not have. */
    LOST_STEP,
    /** From its third answer on, a workflow is running again. */
    LOST_END,
    /** The first workflow is shown in doubt once. No other ends until it is asked for again. */
    SETTLED_DOUBT,
    /** The same, but by then its history is gone. */
    DROPPED_HISTORY
  }

  final Map<String, Map<?, ?>> documents = new ConcurrentHashMap<>();
  private final Map<String, CompletableFuture<Map<String, Object>>> workflows =
      new ConcurrentHashMap<>();
  private final Map<String, CompletableFuture<Map<String, Object>>> keys =
      new ConcurrentHashMap<>();
  private final Map<String, Integer> looks = new ConcurrentHashMap<>();
  private final AtomicInteger requests = new AtomicInteger();
  private final AtomicReference<String> doubted = new AtomicReference<>("");
  private final CompletableFuture<Boolean> askedAgain = new CompletableFuture<>();
  private final Vertx vertx = Vertx.vertx();
  private final HttpClient client = vertx.createHttpClient(new PoolOptions().setHttp1MaxSize(2000));
  private final Workload workload;
  private final Oracle oracle;
  private final Flaw flaw;
  private final int port;

  StandIn(Workload workload, Flaw flaw) {
    this.workload = workload;
    this.flaw = flaw;
    oracle = new Oracle(new World(workload, 1));
    port =
        vertx
            .createHttpServer(
                new HttpServerOptions()
                    .setInitialSettings(new Http2Settings().setMaxConcurrentStreams(1000)))
            .requestHandler(request -> request.body().onSuccess(body -> handle(request, body)))
            .listen(0, "127.0.0.1")
            .await()
            .actualPort();
  }

  String url() {
    return "http://127.0.0.1:" + port;
  }

  private void handle(HttpServerRequest request, Buffer body) {
    var path = requireNonNull(request.path()).substring("/v1/namespaces/".length());
    var response = request.response();
    if (!"Bearer secret".equals(request.getHeader("Authorization"))) {
      response.setStatusCode(401).end();
    } else if (!path.contains("/workflows/")) {
      documents.put(path, Documents.read(body.getBytes(), Map.class));
      response.end();
    } else if (flaw == Flaw.OFTEN_UNAVAILABLE && requests.incrementAndGet() % 3 == 0) {
      response.setStatusCode(503).putHeader("Retry-After", "0").end();
    } else if (flaw == Flaw.ALWAYS_REFUSES) {
      response.setStatusCode(429).end("{\"detail\":\"Too busy.\"}");
    } else if (request.method().equals(HttpMethod.PUT)) {
      var state = new CompletableFuture<Map<String, Object>>();
      boolean created = workflows.putIfAbsent(path, state) == null;
      if (created) {
        Map<?, ?> submission = Documents.read(body.getBytes(), Map.class);
        Thread.startVirtualThread(() -> state.complete(run(path.split("/"), submission)));
      }
      response.setStatusCode(created ? 201 : 200);
      if (request.getHeader("Prefer") == null) {
        response.end();
      } else {
        showOnceEnded(path, request);
      }
    } else {
      showOnceEnded(path, request);
    }
  }

  private void showOnceEnded(String path, HttpServerRequest request) {
    boolean digests = request.getParam("digests") != null;
    requireNonNull(workflows.get(path))
        .thenAccept(state -> show(path, digests ? digested(state) : state, request.response()));
  }

  private static Map<String, Object> digested(Map<String, Object> state) {
    var steps = new ArrayList<Object>();
    for (Object step : (List<?>) requireNonNull(state.get("steps"))) {
      var entry = object(step);
      var output = entry.remove("output");
      if (output != null) {
        entry.put("output_digest", DigestedOutputs.of(Documents.write(output)));
      }
      steps.add(entry);
    }
    var shown = object(state);
    shown.put("steps", steps);
    return shown;
  }

  private void show(String path, Map<String, Object> state, HttpServerResponse response) {
    var body = Buffer.buffer(Documents.write(state));
    int look = looks.merge(path, 1, Integer::sum);
    if (flaw == Flaw.LOST_STEP && look == 1) {
      response.end("{\"status\": \"running\", \"steps\": [{\"id\": \"r1\"}]}");
    } else if (flaw == Flaw.LOST_END && look > 2) {
      var reopened = new HashMap<>(state);
      reopened.put("status", "running");
      response.end(Buffer.buffer(Documents.write(reopened)));
    } else if (flaw != Flaw.SETTLED_DOUBT && flaw != Flaw.DROPPED_HISTORY) {
      response.end(body);
    } else if (doubted.compareAndSet("", path)) {
      response.end("{\"status\": \"in_doubt\", \"steps\": []}");
    } else if (path.equals(doubted.get())) {
      response.setStatusCode(flaw == Flaw.DROPPED_HISTORY ? 410 : 200).end(body);
      askedAgain.complete(true);
    } else {
      askedAgain.thenRun(() -> response.end(body));
    }
  }

  private Map<String, Object> run(String[] path, Map<?, ?> submission) {
    var input = (Map<?, ?>) requireNonNull(submission.get("input"));
    var runbook =
        workload.runbooks().stream()
            .filter(r -> r.name().equals(submission.get("runbook")))
            .findFirst()
            .orElseThrow();
    var arrival =
        new Arrival(
            path[2], 0, runbook, "" + input.get("service"), "" + input.get("group"), false, false);
    var shared = new HashMap<String, Call>();
    var entries = new ArrayList<Map<String, Object>>();
    var plan = oracle.run(arrival);
    var early = flaw == Flaw.EARLY_WRITE ? call(path[0], plan.calls().getLast()) : null;
    for (var spec : runbook.steps()) {
      var step =
          plan.calls().stream().filter(s -> s.id().equals(spec.id())).findFirst().orElse(null);
      if (step == null) {
        entries.add(Map.of("id", spec.id(), "status", "skipped"));
        continue;
      }
      var entry =
          early != null && step.equals(plan.calls().getLast())
              ? early
              : enter(path[0], arrival, step);
      if (entry == null) {
        return Map.of("status", "in_doubt", "steps", entries);
      }
      entries.add(entry);
      if (entry.get("shared_from") instanceof String sender) {
        shared.put(
            spec.id(),
            new Call(sender, step.call().tool(), object(requireNonNull(entry.get("args")))));
        plan = oracle.run(arrival, new Circumstances(Instant.EPOCH, shared, Map.of()));
      }
    }
    return flaw == Flaw.NEVER_COMMITS || flaw == Flaw.STUCK_AFTER_DOUBLED_WRITE
        ? Map.of("status", "waiting", "steps", List.of())
        : Map.of("status", "completed", "steps", entries, "output", requireNonNull(plan.output()));
  }

  private @Nullable Map<String, Object> enter(
      String namespace, Arrival arrival, SerialRun.Step step) {
    if (workload.bursts() == null
        || !step.call().tool().equals("page")
        || flaw == Flaw.IGNORED_KEY) {
      return call(namespace, step);
    }
    var mine = new CompletableFuture<Map<String, Object>>();
    var theirs = keys.putIfAbsent(List.of(namespace, arrival.group(), step.id()).toString(), mine);
    if (theirs != null) {
      return theirs.join();
    }
    var entry = requireNonNull(call(namespace, step));
    var copy = new HashMap<>(entry);
    copy.put("shared_from", arrival.id());
    mine.complete(copy);
    return entry;
  }

  /** The step's entry, or null if it is in doubt. */
  private @Nullable Map<String, Object> call(String namespace, SerialRun.Step step) {
    if ((flaw == Flaw.DOUBLED_WRITE || flaw == Flaw.STUCK_AFTER_DOUBLED_WRITE)
        && step.call().tool().equals("page")) {
      attempt(namespace, step);
    }
    while (true) {
      var reply = attempt(namespace, step);
      if (reply.status() == 200) {
        var output = object(Documents.read(reply.body().getBytes(), Map.class));
        if (flaw == Flaw.WRONG_OUTPUT && step.id().equals("r2")) {
          output.put("answer", "a guess");
        } else if (flaw == Flaw.INVENTED_REPLY && step.id().equals("r2")) {
          output.put("request_id", "req-0");
        }
        return Map.of(
            "id", step.id(), "status", "completed", "args", step.call().args(), "output", output);
      }
      if (reply.status() != 429 && step.tool().writes() && !step.tool().deduplicates()) {
        return null;
      }
      vertx.timer(20).await();
    }
  }

  private record Reply(int status, Buffer body) {}

  private Reply attempt(String namespace, SerialRun.Step step) {
    var call = step.call();
    var options =
        new RequestOptions()
            .setMethod(HttpMethod.POST)
            .setAbsoluteURI(
                "" + requireNonNull(documents.get(namespace + "/tools/" + call.tool())).get("url"))
            .putHeader("Forkline-Workflow", call.workflow())
            .putHeader("Forkline-Step", step.id())
            .putHeader("Idempotency-Key", call.workflow() + step.id());
    return client
        .request(options)
        .compose(
            request -> {
              var reply =
                  request
                      .response()
                      .compose(r -> r.body().map(body -> new Reply(r.statusCode(), body)));
              request.end(Buffer.buffer(Documents.write(call.args())));
              return reply;
            })
        .recover(_ -> Future.succeededFuture(new Reply(0, Buffer.buffer())))
        .await();
  }

  private static Map<String, Object> object(Object map) {
    var copy = new LinkedHashMap<String, Object>();
    ((Map<?, ?>) map).forEach((key, value) -> copy.put("" + key, value));
    return copy;
  }

  @Override
  public void close() {
    vertx.close().await();
  }
}
