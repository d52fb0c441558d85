package dev.forkline.runbook.tool;

import java.util.Map;

/**
 * An HTTP request for the host and port of a tool's {@code url}.
 *
 * @param target the path and query, already escaped
 * @param headers the tool's own and {@code Content-Type}; the worker adds Forkline's
 * @param body empty if there is none
 */
public record Request(String method, String target, Map<String, String> headers, byte[] body) {
  /** Leaves out everything that can hold a secret. */
  @Override
  public String toString() {
    return method + " request";
  }
}
