package dev.forkline.faults.record;

import com.fasterxml.jackson.databind.JsonNode;

/**
 * An attempt, as its tool saw it.
 *
 * @param key the Idempotency-Key, or empty
 * @param arrived no earlier than it was sent
 * @param replied no later than the worker had the reply
 * @param status 0 if the tool hung up instead
 * @param applied whether this attempt changed the world
 * @param open the calls open at the tool on arrival, with this one
 */
public record Call(
    String workflow,
    String step,
    String tool,
    String body,
    String key,
    boolean speculative,
    long arrived,
    long replied,
    int status,
    JsonNode reply,
    boolean applied,
    int open)
    implements Entry {
  public JsonNode args() {
    return Json.parse(body);
  }

  public boolean succeeded() {
    return status == 200;
  }

  /** Whether the status is one that fails a step. */
  public boolean rejected() {
    return status / 100 == 4 && status != 408 && status != 409 && status != 429;
  }

  /** Whether the reply leaves it open if a write was applied. */
  public boolean ambiguous() {
    return status == 0 || status == 408 || status >= 500;
  }
}
