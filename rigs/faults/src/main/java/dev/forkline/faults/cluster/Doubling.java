package dev.forkline.faults.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.faults.clients.Api;
import dev.forkline.faults.record.Clock;
import dev.forkline.faults.record.Json;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;

/** Doubles the shards, as an operator would. */
record Doubling(Api api) {
  /** More would only starve a test machine. */
  private static final int MAX_SHARDS = 48;

  private static final Duration LIMIT = Duration.ofMinutes(4);
  private static final List<String> STAGES =
      List.of("founding", "copying", "sealing", "done", "abandoned");

  /** With no other fault, it must succeed. */
  String run() {
    String outcome = run("done", () -> {});
    if (outcome.endsWith("abandoned")) {
      throw new IllegalStateException("A growth was abandoned with no fault: " + outcome);
    }
    return outcome;
  }

  /** Runs {@code fault} once the growth has reached a stage. Returns how it ended. */
  String run(String stage, Runnable fault) {
    JsonNode before = await(status -> status.hasNonNull("cluster_id"));
    int to = 2 * before.path("shards").size();
    if (to > MAX_SHARDS || before.path("format").asInt() < 4) {
      fault.run();
      return "no growth";
    }
    api.insist("PUT", "/v1/cluster/growth", Json.object().put("shards", to));
    awaitStage(stage);
    fault.run();
    return "to " + to + " " + awaitStage("done").path("growth").path("stage").asText();
  }

  private JsonNode awaitStage(String stage) {
    return await(
        status ->
            STAGES.indexOf(status.path("growth").path("stage").asText()) >= STAGES.indexOf(stage));
  }

  private JsonNode await(Predicate<JsonNode> wanted) {
    long end = Clock.now() + Clock.micros(LIMIT);
    while (true) {
      JsonNode status = api.get(api.nodes().getFirst(), "/v1/cluster").json();
      if (wanted.test(status)) {
        return status;
      }
      if (Clock.now() > end) {
        throw new IllegalStateException(
            "After " + LIMIT + ", the growth is " + status.path("growth"));
      }
      Clock.sleep(20); // A seal lasts a few tenths of a second.
    }
  }
}
