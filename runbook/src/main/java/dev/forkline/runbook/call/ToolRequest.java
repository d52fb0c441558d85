package dev.forkline.runbook.call;

import java.net.URI;
import java.util.Map;

/**
 * An HTTP request for the host and port of a tool's {@code url}.
 *
 * @param target the path and query, already escaped
 * @param headers the tool's own and {@code Content-Type}; the worker adds Forkline's
 * @param body empty if there is none
 */
public record ToolRequest(String method, String target, Map<String, String> headers, byte[] body) {
  /** A URL's path and query. */
  public static String targetOf(URI url) {
    return (url.getRawPath().isEmpty() ? "/" : url.getRawPath())
        + (url.getRawQuery() == null ? "" : "?" + url.getRawQuery());
  }

  /** Leaves out everything that can hold a secret. */
  @Override
  public String toString() {
    return method + " request";
  }
}
