package dev.forkline.core.state;

import dev.forkline.runbook.Json;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;

/** A runbook version with the sources of its tools, by name, as they were when a workflow began. */
public record Program(String digest, Json runbook, Map<String, Json> tools) {
  /** A leader logs a program again when it starts a workflow this long after it last did. */
  public static final long RELOG_MILLIS = 60 * 60 * 1000L;

  /** A failed workflow can be resumed for this long, and needs its program for that. */
  public static final long RESUME_MILLIS = 23 * RELOG_MILLIS;

  /** Names the program by its content. */
  public static Program of(Json runbook, Map<String, Json> tools) {
    var sorted = new TreeMap<>(tools);
    var parts = new ArrayList<>(sorted.values());
    parts.add(runbook);
    return new Program(Json.array(parts).digest(), runbook, Collections.unmodifiableMap(sorted));
  }

  /** The size of its JSON values. */
  public long bytes() {
    long bytes = runbook.size();
    for (Json tool : tools.values()) {
      bytes += tool.size();
    }
    return bytes;
  }
}
