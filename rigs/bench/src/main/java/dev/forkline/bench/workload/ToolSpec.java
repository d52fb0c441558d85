package dev.forkline.bench.workload;

import static dev.forkline.bench.workload.Workload.require;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * How one simulated tool behaves.
 *
 * @param refuses whether it answers 429 when it is full, instead of queueing the call
 * @param fails the share of attempts that do nothing and answer 503
 * @param loses the share of attempts that do their work and then break the connection
 * @param timeout the seconds that Forkline gives an attempt; 0 leaves its default
 * @param alike the share of a latency's variance that all attempts at one call have in common
 * @param stalls the share of attempts that stall, whatever the other attempts at their call do
 * @param job if not 0, each call is a job, and each request about it takes this many seconds
 * @param envelope the real server whose replies its own are shaped like
 * @param blank the share of calls that find nothing, for a tool that gives hints
 * @param errs the share of calls that make another choice, for a draft of a model
 * @param get whether it is a read by GET, which declares nothing about caches
 */
public record ToolSpec(
    String effect,
    double median,
    double sigma,
    boolean deduplicates,
    @Nullable List<String> affects,
    boolean refuses,
    double fails,
    double loses,
    int timeout,
    Double alike,
    double stalls,
    double job,
    @Nullable Envelope envelope,
    double blank,
    double errs,
    boolean get) {

  private static final Map<String, Object> JOB =
      Map.of(
          "id", "body.id",
          "poll", Map.of("path", "/jobs/${{ job_id }}"),
          "done", "body.done",
          "fetch", Map.of("path", "/jobs/${{ job_id }}/result"),
          "cancel", Map.of("method", "DELETE", "path", "/jobs/${{ job_id }}"));

  public ToolSpec {
    alike = alike == null ? 0.75 : alike;
    require(alike >= 0 && alike <= 1, "alike must be from 0 to 1");
    require(stalls >= 0 && stalls <= 1, "stalls must be from 0 to 1");
    require("read".equals(effect) || "write".equals(effect), "effect must be read or write");
    require(median > 0 && sigma >= 0, "median must be more than 0, and sigma 0 or more");
    require(job == 0 || (job > 0 && effect.equals("read")), "job is seconds, and for reads only");
    require(!get || (effect.equals("read") && job == 0), "get is for reads that are no jobs");
    require(fails + loses < 1, "some attempts must succeed");
  }

  public boolean writes() {
    return effect.equals("write");
  }

  /** Whether a later call of {@code readTool} has to wait for this tool's reply. */
  public boolean holdsBack(String readTool) {
    return writes() && (affects == null || affects.contains(readTool));
  }

  /** The tool as Forkline gets it. A {@code maxConcurrency} of 0 declares none. */
  Map<String, Object> document(String name, String url, int maxConcurrency) {
    var document = new LinkedHashMap<String, Object>();
    document.put("kind", "tool");
    document.put("name", name);
    document.put("effect", effect);
    document.put("url", url);
    if (deduplicates) {
      document.put("deduplicates", "24h");
    }
    if (affects != null) {
      document.put("affects", affects);
    }
    if (envelope != null) {
      document.put("output", envelope.output());
    }
    if (job > 0) {
      document.put("job", JOB);
      document.put("uncached", true);
    }
    if (get) {
      document.put("method", "GET");
      document.put("query", Map.of("args", "${{ json.encode(args) }}"));
    }
    if (timeout > 0) {
      document.put("timeout", timeout + "s");
    }
    if (maxConcurrency > 0) {
      document.put("max_concurrency", maxConcurrency);
    }
    return document;
  }
}
