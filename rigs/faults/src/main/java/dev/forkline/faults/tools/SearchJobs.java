package dev.forkline.faults.tools;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.forkline.faults.record.Call;
import dev.forkline.faults.record.Clock;
import dev.forkline.faults.record.JobEnd;
import dev.forkline.faults.record.Json;
import dev.forkline.faults.record.Recorder;
import dev.forkline.faults.workload.Tool;
import io.vertx.core.Vertx;
import io.vertx.core.http.HttpMethod;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;

/**
 * The calls of {@link Tool#SEARCH} that run as jobs, each recorded as one call. Some never finish,
 * and many requests about them fail. It runs on the tool server's one thread.
 */
final class SearchJobs {
  static final String PATH = Tool.SEARCH.id() + "/jobs";

  private static final long ABANDONED_MILLIS = Tool.TIMEOUT.toMillis() + 5_000;
  private static final int STUCK_PERCENT = 2;
  private static final int TROUBLE_PERCENT = 15;

  private final Map<String, Search> searches = new HashMap<>();
  private final Vertx vertx;
  private final Recorder recorder;
  private long serial;

  /** What a call's record holds before it ends. */
  record Submission(String workflow, String step, String body, boolean speculative, long arrived) {}

  private final class Search {
    final Submission submission;
    final int open;
    JsonNode result = Json.object();
    boolean running = true;
    boolean settled;
    boolean cancelHasFailed;

    Search(Submission submission) {
      this.submission = submission;
      long since = submission.arrived() - Clock.micros(Tool.TIMEOUT);
      open =
          1
              + (int)
                  searches.values().stream()
                      .filter(other -> other.running && other.submission.arrived() > since)
                      .count();
    }

    void finish(int status, JsonNode reply) {
      if (running) {
        running = false;
        result = reply;
        recorder.add(
            new Call(
                submission.workflow(),
                submission.step(),
                Tool.SEARCH.id(),
                submission.body(),
                "",
                submission.speculative(),
                submission.arrived(),
                Clock.now(),
                status,
                reply,
                false,
                open));
      }
    }

    void settle(JobEnd.How how) {
      if (!settled) {
        settled = true;
        recorder.add(
            new JobEnd(
                submission.workflow(), submission.step(), submission.arrived(), Clock.now(), how));
      }
    }
  }

  SearchJobs(Vertx vertx, Recorder recorder) {
    this.vertx = vertx;
    this.recorder = recorder;
  }

  /** {@code outcome} is what the job will find, and how long that takes. */
  Reply submit(Submission submission, Reply outcome) {
    String id = "job-" + ++serial;
    var search = new Search(submission);
    searches.put(id, search);
    if (!happens(STUCK_PERCENT)) {
      vertx.setTimer(outcome.delayMillis(), _ -> search.finish(outcome.status(), outcome.body()));
    }
    vertx.setTimer(
        ABANDONED_MILLIS,
        _ -> {
          search.finish(0, Json.object());
          search.settle(JobEnd.How.ABANDONED);
          searches.remove(id);
        });
    return ok(Json.object().put("id", id));
  }

  /** A poll, which also carries the result, or a cancel. */
  Reply answer(HttpMethod method, String id) {
    Search search = searches.get(id);
    if (search == null) {
      // Not a 404, which would fail the step of a worker that was only paused.
      return Reply.error(503, 0);
    }
    return method.equals(HttpMethod.DELETE) ? cancel(search) : poll(search);
  }

  private static Reply poll(Search search) {
    if (happens(TROUBLE_PERCENT)) {
      return Reply.error(happens(50) ? 503 : 0, 0);
    }
    if (!search.running) {
      search.settle(JobEnd.How.SEEN_DONE);
    }
    return ok(Json.object().put("done", !search.running).set("result", search.result));
  }

  private static Reply cancel(Search search) {
    if (!search.cancelHasFailed && happens(TROUBLE_PERCENT)) {
      search.cancelHasFailed = true;
      return Reply.error(503, 0);
    }
    // A later poll gets this as if it were the result. No step may commit it.
    search.finish(0, Json.object().put("value", "a part"));
    search.settle(JobEnd.How.CANCELLED);
    return ok(Json.object());
  }

  private static Reply ok(ObjectNode body) {
    return new Reply(200, body, 0, false);
  }

  private static boolean happens(int percent) {
    return ThreadLocalRandom.current().nextInt(100) < percent;
  }
}
