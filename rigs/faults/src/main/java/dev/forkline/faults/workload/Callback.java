package dev.forkline.faults.workload;

import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.faults.record.Json;

/** A runbook that makes a write with a check, waits for a signal, and tells of its end. */
public final class Callback {
  /** Of the runbook, and the start of its tools' names. */
  public static final String NAME = "callback";

  public static final String ORDER = NAME + "-order";
  public static final String FIND = NAME + "-find";

  private Callback() {}

  /** The body of an apply. */
  public static JsonNode documents(String server) {
    return Json.parse(
        """
      {"documents": [
        {"kind": "tool", "name": "callback-find", "effect": "read", "url": "%1$s/callback-find", "timeout": "3s"},
        {"kind": "tool", "name": "callback-order", "effect": "write", "url": "%1$s/callback-order", "timeout": "3s",
         "settle": {"tool": "callback-find", "applied": "idempotency_key in found", "output": "true", "for": "40s"}},
        {"kind": "tool", "name": "callback-end", "effect": "write", "url": "%1$s/callback-end", "timeout": "3s",
         "deduplicates": "1h"},
        {"kind": "runbook", "name": "callback",
         "steps": [{"id": "order", "tool": "callback-order", "on_doubt": "continue"}, {"id": "done", "signal": {}}],
         "output": "${{ steps.done }}",
         "on_end": {"tool": "callback-end", "args": {"status": "${{ workflow.status }}"}}}]}
      """
            .formatted(server));
  }
}
