package dev.forkline.coordinator.catalog;

import dev.forkline.runbook.Tool;
import dev.forkline.runbook.ToolEffect;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One tenant's definitions. */
public record Namespace(
    Map<String, ToolEntry> tools,
    Map<String, RunbookEntry> runbooks,
    List<AlertRoute> alertRoutes) {
  public static final String DEFAULT = "default";
  static final Namespace EMPTY = new Namespace(Map.of(), Map.of(), List.of());

  /** A tool's current definition. */
  public record ToolEntry(Definition current, ToolEffect effect) {}

  /**
   * A runbook's latest versions, oldest first.
   *
   * @param tools those that the current version calls
   */
  public record RunbookEntry(List<Definition> versions, List<String> tools) {
    public Definition current() {
      return versions.getLast();
    }
  }

  /** Null if there is no such tool. */
  public @Nullable Tool tool(String name) {
    ToolEntry tool = tools.get(name);
    return tool == null ? null : Tool.of(tool.current().source());
  }

  /** All that a runbook's validity depends on, beside its own text. */
  public Map<String, ToolEffect> effects() {
    var effects = new HashMap<String, ToolEffect>();
    tools.forEach((name, tool) -> effects.put(name, tool.effect()));
    return effects;
  }

  /** The current versions of the runbooks that call a tool, by name. */
  public Map<String, Definition> callersOf(String tool) {
    var callers = new TreeMap<String, Definition>();
    runbooks.forEach(
        (name, runbook) -> {
          if (runbook.tools().contains(tool)) {
            callers.put(name, runbook.current());
          }
        });
    return callers;
  }

  long bytes() {
    return Stream.concat(
            tools.values().stream().map(ToolEntry::current),
            runbooks.values().stream().flatMap(runbook -> runbook.versions().stream()))
        .mapToLong(definition -> definition.source().size())
        .sum();
  }
}
