package dev.forkline.coordinator.catalog;

import dev.forkline.runbook.model.Runbook;
import dev.forkline.runbook.tool.Tool;
import dev.forkline.runbook.tool.ToolAddress;
import dev.forkline.runbook.tool.ToolEffect;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/** The runbooks' deadlines that depend on each tool and server. Read-only once it is built. */
final class Deadlines {
  /** For each, the deadlines in order, and until when a workflow may run under them. */
  private final Map<String, SortedMap<Long, Long>> byTool = new HashMap<>();

  private final Map<String, SortedMap<Long, Long>> byServer = new HashMap<>();
  private final Map<String, SortedMap<Long, Long>> byServerOfWrite = new HashMap<>();

  /** A workflow stays with its version, so one that is replaced counts for another deadline. */
  static Deadlines in(Namespace namespace) {
    var formerTools = new HashMap<String, Collection<String>>();
    namespace
        .retiredSoFar()
        .versions()
        .forEach(version -> formerTools.put(version.source(), version.tools().keySet()));
    var found = new Deadlines();
    for (Namespace.RunbookEntry runbook : namespace.runbooks().values()) {
      List<Definition> versions = runbook.versions();
      for (int i = 0; i < versions.size(); i++) {
        var source = versions.get(i).source();
        long millis = Runbook.deadlineMillisOf(source);
        if (millis > 0) {
          long until = i + 1 < versions.size() ? versions.get(i + 1).at() + millis : Long.MAX_VALUE;
          formerTools
              .getOrDefault(source.digest(), runbook.tools())
              .forEach(tool -> found.add(namespace, tool, millis, until));
        }
      }
    }
    return found;
  }

  private void add(Namespace namespace, String name, long millis, long until) {
    add(byTool, name, millis, until);
    Tool tool = namespace.tool(name);
    if (tool != null) {
      String server = ToolAddress.of(tool).server();
      add(byServer, server, millis, until);
      if (tool.effect() == ToolEffect.WRITE) {
        add(byServerOfWrite, server, millis, until);
      }
    }
  }

  private static void add(
      Map<String, SortedMap<Long, Long>> index, String key, long millis, long until) {
    index.computeIfAbsent(key, _ -> new TreeMap<>()).merge(millis, until, Math::max);
  }

  void addServersOf(Deadlines other) {
    other.byServer.forEach(
        (server, all) -> all.forEach((millis, until) -> add(byServer, server, millis, until)));
  }

  long shortestOfTool(String tool, long now) {
    return shortest(byTool, tool, now);
  }

  long shortestAt(String server, long now) {
    return shortest(byServer, server, now);
  }

  boolean hasWriteAt(String server, long now) {
    return shortest(byServerOfWrite, server, now) != Long.MAX_VALUE;
  }

  private static long shortest(Map<String, SortedMap<Long, Long>> index, String key, long now) {
    SortedMap<Long, Long> all = index.get(key);
    if (all != null) {
      for (var deadline : all.entrySet()) {
        if (now < deadline.getValue()) {
          return deadline.getKey();
        }
      }
    }
    return Long.MAX_VALUE;
  }
}
