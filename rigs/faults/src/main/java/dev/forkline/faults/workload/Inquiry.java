package dev.forkline.faults.workload;

import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.faults.record.Json;

/**
 * A runbook of blocks. Each round includes a read and a write, until a read says to stop. A last
 * write follows the rounds that did not run.
 */
public final class Inquiry {
  /** Of the runbook, and the start of its tools' names. */
  public static final String NAME = "inquiry";

  public static final String THINK = NAME + "-think";
  public static final int MOST_ROUNDS = 4;

  private Inquiry() {}

  /** One more than it may have, for some. */
  public static int roundsWanted(String workflow) {
    return 1 + Math.floorMod(workflow.hashCode(), MOST_ROUNDS + 1);
  }

  /** The body of an apply. */
  public static JsonNode documents(String server) {
    return Json.parse(
        """
        {"documents": [
          {"kind": "runbook", "name": "inquiry", "steps": [
            {"id": "dig", "repeat": %2$d, "while": "index == 0 || rounds[index - 1].turn.more",
             "steps": [{"id": "turn", "include": "inquiry-turn", "args": {"round": "${{ index }}"}}]},
            {"id": "tell", "tool": "inquiry-note", "args": {"n": "${{ size(steps.dig) }}"}}]},
          {"kind": "runbook", "name": "inquiry-turn", "inputs": {"round": "integer"}, "steps": [
            {"id": "think", "tool": "inquiry-think", "args": {"n": "${{ input.round }}"}},
            {"id": "note", "tool": "inquiry-note", "args": {"n": "${{ steps.think.n }}"}}],
           "output": {"more": "${{ steps.think.more }}"}},
          {"kind": "tool", "name": "inquiry-think", "effect": "read", "url": "%1$s/inquiry-think", "timeout": "3s"},
          {"kind": "tool", "name": "inquiry-note", "effect": "write", "url": "%1$s/inquiry-note", "timeout": "3s",
           "deduplicates": "1h", "affects": []}]}
        """
            .formatted(server, MOST_ROUNDS));
  }
}
