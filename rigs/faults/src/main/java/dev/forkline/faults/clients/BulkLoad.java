package dev.forkline.faults.clients;

import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.faults.record.Clock;
import dev.forkline.faults.record.Json;
import dev.forkline.faults.record.Recorder;
import dev.forkline.faults.record.Rule;
import dev.forkline.faults.tools.BulkReplies;
import java.time.Duration;
import java.util.stream.IntStream;

/**
 * Keeps large arguments, large replies and wide steps on their way while the faults strike, in a
 * namespace of their own. They are too large to record, so each answer is checked as it comes.
 */
public record BulkLoad(Api api, String home, Recorder recorder) {
  private static final int LARGE_BYTES = 100_000;
  private static final int ITEMS = 50;
  private static final int ITEM_BYTES = 100;

  /** The second read and the write take a large reply as their arguments. */
  private static final String RUNBOOK =
      """
      {"kind": "runbook", "name": "bulk", "steps": [
        {"id": "first", "tool": "read", "args": {"text": "${{ workflow.id }}", "bytes": %1$d}},
        {"id": "second", "tool": "read", "args": {"text": "${{ steps.first }}", "bytes": %1$d}},
        {"id": "wide", "tool": "read", "for_each": "input.items",
         "args": {"text": "${{ workflow.id }}/${{ item }}", "bytes": %2$d}},
        {"id": "act", "tool": "write", "args": {"text": "${{ steps.second }}", "bytes": %1$d}},
        {"id": "too_wide", "tool": "read", "for_each": "input.items",
         "args": {"text": "${{ item }}!", "bytes": 1000000}}]}"""
          .formatted(LARGE_BYTES, ITEM_BYTES);

  public void define(String toolServer) {
    api.insist("PUT", namespace(), Json.object());
    var tool = Json.object().put("kind", "tool").put("url", toolServer + BulkReplies.PATH);
    api.insist("PUT", namespace() + "/tools/read", tool.put("name", "read").put("effect", "read"));
    // Its reply follows from its arguments, so a resend is harmless, and nobody need resolve it.
    tool.put("name", "write").put("effect", "write").put("deduplicates", "24h");
    api.insist("PUT", namespace() + "/tools/write", tool);
    api.insist("PUT", namespace() + "/runbooks/bulk", Json.parse(RUNBOOK));
  }

  public void run(Duration duration) {
    var submission = Json.object().put("runbook", "bulk");
    IntStream.range(0, ITEMS).forEach(submission.putObject("input").putArray("items")::add);
    long end = Clock.now() + Clock.micros(duration);
    for (int number = 0; Clock.now() < end; number++) {
      String id = "bulk-" + number;
      JsonNode state = api.runToEnd(namespace() + "/workflows/" + id, submission);
      recorder.probe(Rule.ALL_FINISH, state.has("ended_at"), id);
      recorder.probe(Rule.REAL_OUTPUT, isSerialRun(id, state.path("steps")), id);
      Clock.sleep(2_000);
    }
  }

  private static boolean isSerialRun(String id, JsonNode steps) {
    JsonNode first = BulkReplies.to(id, LARGE_BYTES);
    JsonNode second = BulkReplies.to(first.asText(), LARGE_BYTES);
    var wide = Json.array();
    IntStream.range(0, ITEMS)
        .forEach(item -> wide.add(BulkReplies.to(id + "/" + item, ITEM_BYTES)));
    return steps.at("/0/output").equals(first)
        && steps.at("/1/output").equals(second)
        && steps.at("/2/output").equals(wide)
        && steps.at("/3/output").equals(BulkReplies.to(second.asText(), LARGE_BYTES))
        && steps.at("/4/error").asText().contains("bytes together");
  }

  private String namespace() {
    return "/v1/namespaces/" + home + "-bulk";
  }
}
