package dev.forkline.runbook.call;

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
  /**
   * Whether this 4xx says that the request was cut short, and not that it was refused. Gateways
   * give 499 for gRPC's {@code CANCELLED}, which can follow an effect.
   */
  public static boolean isCutShort(int status) {
    return status == 408 || status == 499;
  }

  public boolean isSuccess() {
    return status / 100 == 2;
  }
}
