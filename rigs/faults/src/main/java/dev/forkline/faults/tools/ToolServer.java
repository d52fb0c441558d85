package dev.forkline.faults.tools;

import dev.forkline.faults.record.Call;
import dev.forkline.faults.record.Clock;
import dev.forkline.faults.record.Json;
import dev.forkline.faults.record.Metered;
import dev.forkline.faults.record.Recorder;
import dev.forkline.faults.record.Rule;
import dev.forkline.faults.workload.Callback;
import dev.forkline.faults.workload.Draws;
import dev.forkline.faults.workload.Flood;
import dev.forkline.faults.workload.Inquiry;
import dev.forkline.faults.workload.Neighbour;
import dev.forkline.faults.workload.Pledge;
import dev.forkline.faults.workload.Tool;
import io.vertx.core.Vertx;
import io.vertx.core.VertxOptions;
import io.vertx.core.http.HttpServerOptions;
import io.vertx.core.http.HttpServerRequest;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;

/** Serves every tool, and records each call when it is over. */
public final class ToolServer implements AutoCloseable {
  /** A write, before it is answered. */
  public record Arrival(String workflow, String key, String body) {}

  private static final long NEIGHBOUR_MILLIS = 150;

  private final Vertx vertx = Vertx.vertx(new VertxOptions().setEventLoopPoolSize(1));
  private final Map<Tool, Integer> open = new EnumMap<>(Tool.class);
  private final CallbackTools callbacks = new CallbackTools();
  private final InquiryTools inquiries = new InquiryTools();
  private final Behaviour behaviour;
  private final SearchJobs jobs;
  private final Recorder recorder;
  private final Consumer<Arrival> onWrite;
  private final String url;

  /** {@code onWrite} hears of each write as it arrives, and must not block. */
  public ToolServer(
      String host,
      int port,
      Draws draws,
      World world,
      Recorder recorder,
      Consumer<Arrival> onWrite) {
    this.behaviour = new Behaviour(draws, world);
    this.jobs = new SearchJobs(vertx, recorder);
    this.recorder = recorder;
    this.onWrite = onWrite;
    var server =
        vertx.createHttpServer(
            new HttpServerOptions().setAcceptBacklog(4096).setHttp2ClearTextEnabled(false));
    server.requestHandler(
        request -> request.body().onSuccess(body -> serve(request, body.toString())));
    this.url = "http://" + host + ":" + server.listen(port, host).await().actualPort();
  }

  public String url() {
    return url;
  }

  public InquiryTools inquiries() {
    return inquiries;
  }

  public CallbackTools callbacks() {
    return callbacks;
  }

  private void serve(HttpServerRequest request, String body) {
    if (BulkReplies.PATH.equals(request.path())) {
      request.response().putHeader("Content-Type", "application/json").end(BulkReplies.to(body));
      return;
    }
    if (Canary.PATH.equals(request.path())) {
      request.response().end();
      return;
    }
    long arrived = Clock.now();
    if (("/" + Flood.NAME).equals(request.path())) {
      recorder.add(new Metered(arrived));
      request.response().end();
      return;
    }
    String path = Objects.requireNonNull(request.path()).substring(1);
    String workflow = Objects.requireNonNull(request.getHeader("Forkline-Workflow"));
    String step = Objects.requireNonNull(request.getHeader("Forkline-Step"));
    String key = Objects.requireNonNullElse(request.getHeader("Idempotency-Key"), "");
    boolean speculative = request.getHeader("Forkline-Speculative") != null;
    if (path.startsWith(Callback.NAME)) {
      send(request, callbacks.to(path, workflow, key, body));
      return;
    }
    if (path.startsWith(Inquiry.NAME)) {
      Reply reply = inquiries.to(path, workflow, key, body);
      vertx.setTimer(reply.delayMillis(), _ -> send(request, reply));
      return;
    }
    if (path.equals(Pledge.NAME)) {
      send(request, new Reply(200, Pledge.reply(workflow), 0, false));
      return;
    }
    if (path.startsWith(Neighbour.NAME)) {
      boolean borrowed = body.contains(Tool.GUESSABLE);
      if (speculative || borrowed) {
        recorder.probe(Rule.NAMESPACES_ARE_APART, !borrowed, "the neighbour sent " + body);
      }
      var reply = new Reply(200, Neighbour.reply(workflow, step), NEIGHBOUR_MILLIS, false);
      vertx.setTimer(reply.delayMillis(), _ -> send(request, reply));
      return;
    }
    if (path.equals(SearchJobs.PATH)) {
      var submission = new SearchJobs.Submission(workflow, step, body, speculative, arrived);
      Reply result = behaviour.to(Tool.SEARCH, workflow, step, key, Json.parse(body));
      send(request, jobs.submit(submission, result));
      return;
    }
    if (path.startsWith(SearchJobs.PATH)) {
      send(request, jobs.answer(request.method(), path.substring(SearchJobs.PATH.length() + 1)));
      return;
    }
    Tool tool = Tool.named(path);
    int openNow = open.merge(tool, 1, Integer::sum);
    Reply reply = behaviour.to(tool, workflow, step, key, Json.parse(body));
    if (tool.writes()) {
      onWrite.accept(new Arrival(workflow, key, body));
    }
    vertx.setTimer(
        reply.delayMillis(),
        _ -> {
          open.merge(tool, -1, Integer::sum);
          recorder.add(
              new Call(
                  workflow,
                  step,
                  tool.id(),
                  body,
                  key,
                  speculative,
                  arrived,
                  Clock.now(),
                  reply.status(),
                  reply.body(),
                  reply.applied(),
                  openNow));
          send(request, reply);
        });
  }

  private static void send(HttpServerRequest request, Reply reply) {
    if (reply.status() == 0) {
      request.response().reset();
      return;
    }
    var response = request.response().setStatusCode(reply.status());
    if (reply.status() == 429) {
      response.putHeader("Retry-After", "1");
    }
    response.putHeader("Content-Type", "application/json").end(reply.body().toString());
  }

  @Override
  public void close() {
    Clock.sleep(Reply.LATE_MILLIS); // Calls that are still open belong in the record.
    vertx.close().await();
  }
}
