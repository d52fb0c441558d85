package dev.forkline.runbook.tool;

import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A reply, as a tool's expressions see it.
 *
 * @param headers finds one by its name in any case, or gives null
 * @param bytes the body as it came, but for its compression, for an error to quote
 */
public record ToolReply(
    int status, Function<String, @Nullable String> headers, Payload body, byte[] bytes) {
  public boolean isSuccess() {
    return status / 100 == 2;
  }
}
