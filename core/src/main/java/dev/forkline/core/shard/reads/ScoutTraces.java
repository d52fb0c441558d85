package dev.forkline.core.shard.reads;

import dev.forkline.core.protocol.Version;
import dev.forkline.core.state.CallId;
import dev.forkline.runbook.Json;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * What one workflow's scouts may have left on the way to their tools, for its real reads to meet.
 */
final class ScoutTraces {
  private record Request(int step, Json args) {}

  private final Set<String> tools = new HashSet<>();
  private final Map<Request, List<CallId>> scouts = new HashMap<>();

  private long patientUntil;

  /** A read that is rejected beside it waits for it to end, but only until then. */
  void add(ReadAttempt scout, String tool, long until) {
    patientUntil = until;
    tools.add(tool);
    scouts.computeIfAbsent(requestOf(scout.call.version()), _ -> new ArrayList<>(1)).add(scout.id);
  }

  /** Whether a cache may hold a scout's reply from this tool. */
  boolean includes(String tool) {
    return tools.contains(tool);
  }

  /** The scouts that had the same request. */
  List<CallId> copiesOf(Version read, long now) {
    return now >= patientUntil ? List.of() : scouts.getOrDefault(requestOf(read), List.of());
  }

  void forgetUpTo(int step) {
    scouts.keySet().removeIf(request -> request.step() <= step);
  }

  private static Request requestOf(Version version) {
    return new Request(version.step(), version.args());
  }
}
