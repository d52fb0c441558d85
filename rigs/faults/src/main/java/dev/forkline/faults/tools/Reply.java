package dev.forkline.faults.tools;

import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.faults.record.Json;
import dev.forkline.faults.workload.Tool;

/**
 * What a tool will do with a call.
 *
 * @param status 0 to hang up
 */
record Reply(int status, JsonNode body, long delayMillis, boolean applied) {
  /** Past the tool's time-out. */
  static final long LATE_MILLIS = Tool.TIMEOUT.toMillis() + 700;

  static Reply error(int status, long delayMillis) {
    return new Reply(status, Json.object().put("error", "status " + status), delayMillis, false);
  }
}
