package dev.forkline.faults.workload;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.forkline.faults.record.Json;

/** A runbook of one write, whose key is shared for longer than any run. */
public final class Pledge {
  /** Of the tool and of the runbook. */
  public static final String NAME = "pledge";

  private Pledge() {}

  public static ObjectNode tool(String server) {
    return Json.object()
        .put("effect", "write")
        .put("url", server + "/" + NAME)
        .put("timeout", Tool.TIMEOUT.toMillis() + "ms")
        .put("deduplicates", "1h");
  }

  public static ObjectNode runbook() {
    var document = Json.object().put("output", "${{ steps." + NAME + " }}");
    document
        .putArray("steps")
        .addObject()
        .put("id", NAME)
        .put("tool", NAME)
        .put("idempotency_key", "${{ input.key }}")
        .put("idempotency_window", "7d");
    return document;
  }

  public static ObjectNode submission(int key) {
    var submission = Json.object().put("runbook", NAME);
    submission.putObject("input").put("key", "key-" + key);
    return submission;
  }

  /** The tool answers with the id of the workflow that called it. */
  public static ObjectNode reply(String workflow) {
    return Json.object().put("sender", workflow);
  }
}
