package dev.forkline.coordinator.catalog;

import dev.forkline.core.codec.Formats;
import dev.forkline.core.codec.Since;
import dev.forkline.runbook.Tool;
import dev.forkline.runbook.ToolEffect;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One tenant's definitions.
 *
 * @param hosts null if its tools may call any
 * @param quota null if it has none
 */
public record Namespace(
    Map<String, ToolEntry> tools,
    Map<String, RunbookEntry> runbooks,
    List<AlertRoute> alertRoutes,
    @Since(Formats.SECOND) @Nullable HostLimit hosts,
    @Since(Formats.SECOND) @Nullable NamespaceQuota quota) {
  public static final String DEFAULT = "default";
  static final Namespace EMPTY = new Namespace(Map.of(), Map.of(), List.of(), null, null);

  /**
   * What is known of a namespace without reading it.
   *
   * @param bytes of its sources, with the older versions that are kept
   * @param watched the tools that its routes ask for pending alerts
   */
  @Since(Formats.SECOND)
  public record Size(int tools, int runbooks, long bytes, List<String> watched) {}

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

  /** Those that call a host which is not allowed. */
  public List<Tool> barredTools() {
    return hosts == null
        ? List.of()
        : tools.values().stream()
            .map(tool -> Tool.of(tool.current().source()))
            .filter(tool -> hosts.objection(tool) != null)
            .toList();
  }

  Namespace limitedTo(@Nullable HostLimit limit) {
    return new Namespace(tools, runbooks, alertRoutes, limit, quota);
  }

  Namespace withQuota(NamespaceQuota next) {
    return new Namespace(
        tools, runbooks, alertRoutes, hosts, next.equals(NamespaceQuota.NONE) ? null : next);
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

  Size size() {
    List<String> watched =
        alertRoutes.stream()
            .flatMap(route -> Stream.ofNullable(route.prepare()))
            .map(PendingSource::tool)
            .distinct()
            .toList();
    return new Size(tools.size(), runbooks.size(), bytes(), watched);
  }

  private long bytes() {
    return Stream.concat(
            tools.values().stream().map(ToolEntry::current),
            runbooks.values().stream().flatMap(runbook -> runbook.versions().stream()))
        .mapToLong(definition -> definition.source().size())
        .sum();
  }
}
