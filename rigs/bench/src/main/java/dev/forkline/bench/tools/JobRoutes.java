package dev.forkline.bench.tools;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import io.vertx.core.Vertx;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.http.HttpServerResponse;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import java.util.regex.Pattern;

/**
 * The calls that run as jobs. A request is judged as it arrives, and answered a round trip later.
 *
 * <pre>
 * GET .../jobs/{id}          whether it is done
 * GET .../jobs/{id}/result   the call's reply
 * DELETE .../jobs/{id}       end it now
 * </pre>
 */
final class JobRoutes {
  private static final Pattern PATH = Pattern.compile(".*/jobs/(req-\\w+)(/result)?");
  private static final long KEPT_MILLIS = 60_000;

  private final Map<String, Running> jobs = new ConcurrentHashMap<>();
  private final Vertx vertx;

  private record Running(
      Simulation.Work work, Supplier<Object> reply, long tripMicros, AtomicBoolean ended) {
    void end() {
      if (!ended.getAndSet(true)) {
        work.finish().run();
      }
    }
  }

  JobRoutes(Vertx vertx) {
    this.vertx = vertx;
  }

  /** Answers a submit. Returns what to run when the tool has finished its work. */
  Runnable start(
      Simulation.Work work, Supplier<Object> reply, long tripMicros, HttpServerResponse response) {
    var id = work.record().requestId();
    var job = new Running(work, reply, tripMicros, new AtomicBoolean());
    jobs.put(id, job);
    answer(job, response, Map.of("id", id));
    return () -> {
      job.end();
      vertx.setTimer(KEPT_MILLIS, _ -> jobs.remove(id));
    };
  }

  /** Returns whether the request was about a job. */
  boolean serves(HttpServerRequest request) {
    var path = PATH.matcher(String.valueOf(request.path()));
    if (!request.uri().contains("/jobs/") || !path.matches()) {
      return false;
    }
    var job = jobs.get(path.group(1));
    boolean fetches = path.group(2) != null;
    if (job == null || (fetches && !job.ended().get())) {
      ToolRoutes.refuse(request.response(), 404, "no such job, or no result yet");
    } else if (request.method().equals(HttpMethod.DELETE)) {
      jobs.remove(path.group(1));
      job.end();
      answer(job, request.response(), true);
    } else {
      answer(
          job, request.response(), fetches ? job.reply().get() : Map.of("done", job.ended().get()));
    }
    return true;
  }

  private void answer(Running job, HttpServerResponse response, Object body) {
    vertx
        .timer(job.tripMicros(), MICROSECONDS)
        .onSuccess(_ -> ToolRoutes.send(response, 200, body));
  }
}
