package dev.forkline.e2e.rig;

import com.fasterxml.jackson.databind.JsonNode;
import com.sun.net.httpserver.Headers;
import java.time.Duration;
import java.util.Objects;

/** A request that reached a tool. {@code number} counts that tool's calls from 0. */
public record Call(
    int number, long nanos, String method, String path, Headers headers, String body) {
  /** Empty if the header is absent. */
  public String header(String name) {
    return Objects.requireNonNullElse(headers.getFirst(name), "");
  }

  public JsonNode args() {
    return Terse.strict(body);
  }

  public String workflow() {
    return header("Forkline-Workflow");
  }

  public String key() {
    return header("Idempotency-Key");
  }

  public boolean isSpeculative() {
    return headers.containsKey("Forkline-Speculative");
  }

  public Duration since(long earlierNanos) {
    return Duration.ofNanos(nanos - earlierNanos);
  }
}
