package dev.forkline.core.state;

import dev.forkline.runbook.Json;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;

/** A runbook version with the sources of its tools, by name, as they were when a workflow began. */
public record Program(String digest, Json runbook, Map<String, Json> tools) {
  /** Names the program by its content. */
  public static Program of(Json runbook, Map<String, Json> tools) {
    var sorted = new TreeMap<>(tools);
    var parts = new ArrayList<>(sorted.values());
    parts.add(runbook);
    return new Program(Json.array(parts).digest(), runbook, Collections.unmodifiableMap(sorted));
  }

  /** The size of its JSON values. */
  public long bytes() {
    return runbook.size() + tools.values().stream().mapToLong(Json::size).sum();
  }
}
