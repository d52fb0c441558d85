package dev.forkline.coordinator.catalog;

import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toSet;

import dev.forkline.core.codec.Formats;
import dev.forkline.core.codec.Since;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.file.DefinitionId;
import dev.forkline.runbook.file.Document;
import dev.forkline.runbook.tool.Tool;
import dev.forkline.runbook.tool.ToolEffect;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One tenant's definitions.
 *
 * @param hosts null if its tools may call any
 * @param quota null if it has none
 * @param retired null if none is kept
 * @param deleted the last version of each deleted runbook, the latest last; null if there is none
 * @param triggers by their {@link DefinitionId}; null if there is none
 * @param owners of the definitions that have one, by the same; null if none has
 */
public record Namespace(
    Map<String, ToolEntry> tools,
    Map<String, RunbookEntry> runbooks,
    List<AlertRoute> alertRoutes,
    @Since(Formats.SECOND) @Nullable HostLimit hosts,
    @Since(Formats.SECOND) @Nullable NamespaceQuota quota,
    @Since(Formats.FOURTH) @Nullable RetiredRunbooks retired,
    @Since(Formats.SIXTH) @Nullable Map<String, Integer> deleted,
    @Since(Formats.SIXTH) @Nullable Map<String, TriggerEntry> triggers,
    @Since(Formats.SIXTH) @Nullable Map<String, String> owners) {
  public static final String DEFAULT = "default";
  static final Namespace EMPTY =
      new Namespace(Map.of(), Map.of(), List.of(), null, null, null, null, null, null);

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

  /**
   * A trigger's current definition.
   *
   * @param tool the read tool that it calls itself, if any
   */
  @Since(Formats.SIXTH)
  public record TriggerEntry(Definition current, String runbook, @Nullable String tool) {}

  /** In the order of their kinds and names. */
  public SortedMap<DefinitionId, TriggerEntry> triggersById() {
    var all = new TreeMap<DefinitionId, TriggerEntry>();
    if (triggers != null) {
      triggers.forEach((id, trigger) -> all.put(DefinitionId.parse(id), trigger));
    }
    return all;
  }

  /** Null if there is no such definition. */
  public @Nullable Definition current(DefinitionId id) {
    if (id.kind().isTrigger()) {
      TriggerEntry trigger = triggers == null ? null : triggers.get(id.toString());
      return trigger == null ? null : trigger.current();
    }
    if (id.kind() == Document.Kind.TOOL) {
      ToolEntry tool = tools.get(id.name());
      return tool == null ? null : tool.current();
    }
    RunbookEntry runbook = runbooks.get(id.name());
    return runbook == null ? null : runbook.current();
  }

  /** Null if it has none. */
  public @Nullable String ownerOf(DefinitionId id) {
    return owners == null ? null : owners.get(id.toString());
  }

  public Stream<DefinitionId> ownedBy(String owner) {
    return Stream.ofNullable(owners)
        .flatMap(all -> all.entrySet().stream())
        .filter(owned -> owned.getValue().equals(owner))
        .map(owned -> DefinitionId.parse(owned.getKey()));
  }

  /** Whether workflows may still use a tool or a runbook of this name, though it was deleted. */
  boolean remembers(Level level) {
    return level.kind() == Level.Kind.RUNBOOK
        ? lastVersionOf(level.name()) > 0
        : level.kind() == Level.Kind.TOOL && !formerCallersOf(Set.of(level.name())).isEmpty();
  }

  /** Null if there is no such tool. */
  public @Nullable Tool tool(String name) {
    Json source = sourceOfTool(name);
    return source == null ? null : Tool.of(source);
  }

  public @Nullable Json sourceOfTool(String name) {
    ToolEntry tool = tools.get(name);
    return tool == null ? null : tool.current().source();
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
    return new Namespace(
        tools, runbooks, alertRoutes, limit, quota, retired, deleted, triggers, owners);
  }

  Namespace withQuota(NamespaceQuota next) {
    return new Namespace(
        tools,
        runbooks,
        alertRoutes,
        hosts,
        next.equals(NamespaceQuota.NONE) ? null : next,
        retired,
        deleted,
        triggers,
        owners);
  }

  Namespace withDefinitions(
      Map<String, ToolEntry> newTools, Map<String, RunbookEntry> newRunbooks) {
    return new Namespace(
        newTools, newRunbooks, alertRoutes, hosts, quota, retired, deleted, triggers, owners);
  }

  Namespace with(Map<String, TriggerEntry> newTriggers, Map<String, String> newOwners) {
    return new Namespace(
        tools,
        runbooks,
        alertRoutes,
        hosts,
        quota,
        retired,
        deleted,
        newTriggers.isEmpty() ? null : Collections.unmodifiableMap(newTriggers),
        newOwners.isEmpty() ? null : Collections.unmodifiableMap(newOwners));
  }

  Namespace withAlertRoutes(List<AlertRoute> routes) {
    return new Namespace(tools, runbooks, routes, hosts, quota, retired, deleted, triggers, owners);
  }

  Namespace withRetired(@Nullable RetiredRunbooks kept) {
    return new Namespace(
        tools, runbooks, alertRoutes, hosts, quota, kept, deleted, triggers, owners);
  }

  /** A submission may name a version, so a number must not come to mean another text. */
  Namespace notingDeletionsSince(Namespace before) {
    var last = new LinkedHashMap<String, Integer>(deleted == null ? Map.of() : deleted);
    before.runbooks.forEach((name, runbook) -> last.put(name, runbook.current().version()));
    last.keySet().removeAll(runbooks.keySet());
    while (last.size() > CatalogLimits.MAX_DEFINITIONS) {
      last.pollFirstEntry();
    }
    return new Namespace(
        tools,
        runbooks,
        alertRoutes,
        hosts,
        quota,
        retired,
        last.isEmpty() ? null : Collections.unmodifiableMap(last),
        triggers,
        owners);
  }

  /** 0 if no runbook is known to have had this name. */
  int lastVersionOf(String runbook) {
    RunbookEntry entry = runbooks.get(runbook);
    return entry != null
        ? entry.current().version()
        : deleted == null ? 0 : deleted.getOrDefault(runbook, 0);
  }

  RetiredRunbooks retiredSoFar() {
    return retired == null ? RetiredRunbooks.NONE : retired;
  }

  /** Whether the source with this digest is the runbook's current one. */
  boolean isCurrent(String runbook, String source) {
    RunbookEntry entry = runbooks.get(runbook);
    return entry != null && entry.current().source().digest().equals(source);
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

  /** Which of these tools each runbook may have called in a version that is not its current one. */
  public Map<String, Set<String>> formerCallersOf(Set<String> called) {
    var callers = new TreeMap<String, Set<String>>();
    BiConsumer<String, Collection<String>> note =
        (runbook, names) ->
            names.stream()
                .filter(called::contains)
                .forEach(tool -> callers.computeIfAbsent(runbook, _ -> new TreeSet<>()).add(tool));
    retiredSoFar().versions().forEach(old -> note.accept(old.runbook(), old.tools().keySet()));
    // A version that an older release replaced has left no record.
    runbooks.forEach(
        (name, runbook) ->
            note.accept(name, runbook.versions().size() > 1 ? runbook.tools() : List.of()));
    return callers;
  }

  /**
   * A digest of the definitions that these are judged with: the other runbooks that call the tools,
   * and the other tools that the runbooks call.
   */
  public String basisOf(List<Change.PutTool> newTools, List<Change.PutRunbook> newRunbooks) {
    Set<String> toolNames = newTools.stream().map(Change.PutTool::name).collect(toSet());
    Set<String> runbookNames = newRunbooks.stream().map(Change.PutRunbook::name).collect(toSet());
    Stream<Json> callers =
        runbooks.entrySet().stream()
            .filter(runbook -> !runbookNames.contains(runbook.getKey()))
            .filter(runbook -> runbook.getValue().tools().stream().anyMatch(toolNames::contains))
            .map(runbook -> runbook.getValue().current().source());
    Stream<Json> called =
        newRunbooks.stream()
            .flatMap(runbook -> runbook.tools().keySet().stream())
            .filter(tool -> !toolNames.contains(tool))
            .flatMap(tool -> Stream.ofNullable(sourceOfTool(tool)));
    return Token.hash(
        Stream.concat(callers, called).map(Json::digest).distinct().sorted().collect(joining(" ")));
  }

  /**
   * A digest of these definitions and of all that the owner has, from which its sender worked out
   * what an apply changes and deletes. Another owner's apply leaves it as it is.
   */
  public String holdingsOf(String owner, Collection<DefinitionId> applied) {
    return Token.hash(
        Stream.concat(applied.stream(), ownedBy(owner))
            .distinct()
            .sorted()
            .flatMap(id -> Stream.ofNullable(current(id)))
            .map(definition -> definition.source().digest())
            .collect(joining(" ")));
  }

  Size size() {
    List<String> watched =
        Stream.concat(
                alertRoutes.stream()
                    .flatMap(route -> Stream.ofNullable(route.prepare()))
                    .map(PendingSource::tool),
                triggersById().values().stream().flatMap(it -> Stream.ofNullable(it.tool())))
            .distinct()
            .toList();
    return new Size(tools.size(), runbooks.size(), bytes(), watched);
  }

  private long bytes() {
    return Stream.of(
                tools.values().stream().map(ToolEntry::current),
                runbooks.values().stream().flatMap(runbook -> runbook.versions().stream()),
                triggersById().values().stream().map(TriggerEntry::current))
            .flatMap(definitions -> definitions)
            .mapToLong(definition -> definition.source().size())
            .sum()
        + retiredSoFar().formerTools().values().stream().mapToLong(Json::size).sum();
  }
}
