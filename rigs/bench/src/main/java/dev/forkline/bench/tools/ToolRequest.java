package dev.forkline.bench.tools;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import io.vertx.core.http.HttpServerRequest;
import org.jspecify.annotations.Nullable;

/** What the simulated tools read of a worker's request. */
record ToolRequest(
    String path,
    @Nullable String workflow,
    String step,
    boolean speculative,
    @Nullable String idempotencyKey,
    byte[] body) {

  static ToolRequest of(HttpServerRequest request, byte[] body) {
    String query = request.getParam("args");
    return new ToolRequest(
        requireNonNullElse(request.path(), ""),
        request.getHeader("Forkline-Workflow"),
        requireNonNullElse(request.getHeader("Forkline-Step"), ""),
        "true".equals(request.getHeader("Forkline-Speculative")),
        request.getHeader("Idempotency-Key"),
        query == null ? body : query.getBytes(UTF_8));
  }
}
