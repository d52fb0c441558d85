package dev.forkline.runbook.tool;

import dev.forkline.runbook.Json;
import dev.forkline.runbook.Tool;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Makes the request for a call. */
@SuppressWarnings("DoNotCallSuggester") // Signatures only, until the next commit.
public final class Requests {
  private Requests() {}

  /**
   * For an MCP tool, only the target and headers matter. {@code secrets} gives null for a missing
   * one.
   */
  public static Request build(
      Tool tool,
      Json args,
      @Nullable String idempotencyKey,
      Function<String, @Nullable String> secrets)
      throws RequestException {
    throw new UnsupportedOperationException("the compiler comes next");
  }
}
