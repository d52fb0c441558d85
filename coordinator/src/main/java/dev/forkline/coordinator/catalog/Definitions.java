package dev.forkline.coordinator.catalog;

import static java.util.Collections.unmodifiableMap;

import dev.forkline.coordinator.catalog.Namespace.RunbookEntry;
import dev.forkline.coordinator.catalog.Namespace.ToolEntry;
import dev.forkline.runbook.Json;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The changes to a namespace. After each, every runbook and alert route in it can still run. */
final class Definitions {
  private static final int MAX_NAMED = 20;

  private Definitions() {}

  static Namespace putTool(Namespace in, Change.PutTool put, Command command) {
    ToolEntry old = in.tools().get(put.name());
    if (old != null && old.effect() != put.effect()) {
      for (Definition caller : in.callersOf(put.name()).values()) {
        if (!put.checked().contains(caller.source().digest())) {
          throw new Refusal(
              Verdict.Cause.STALE, "A runbook that calls this tool has just changed.");
        }
      }
    }
    return with(in, List.of(put), List.of(), command);
  }

  static Namespace putRunbook(Namespace in, Change.PutRunbook put, Command command) {
    if (!in.effects().entrySet().containsAll(put.tools().entrySet())) {
      throw new Refusal(Verdict.Cause.STALE, "A tool that this runbook calls has just changed.");
    }
    return with(in, List.of(), List.of(put), command);
  }

  static Namespace define(Namespace in, Change.Define all, Command command) {
    if (!in.basisOf(all.tools(), all.runbooks()).equals(all.basis())) {
      throw new Refusal(
          Verdict.Cause.STALE, "A tool or a runbook that goes with these has just changed.");
    }
    return with(in, all.tools(), all.runbooks(), command);
  }

  /** What a change has defined anew, for the audit trail. */
  static String describe(Change.Define all, Namespace before) {
    List<String> changed =
        Stream.concat(
                all.tools().stream()
                    .filter(put -> !put.source().equals(before.sourceOfTool(put.name())))
                    .map(put -> "tool " + put.name()),
                all.runbooks().stream()
                    .filter(put -> !before.isCurrent(put.name(), put.source().digest()))
                    .map(put -> "runbook " + put.name()))
            .toList();
    int named = Math.min(changed.size(), MAX_NAMED);
    return "defined "
        + String.join(", ", changed.subList(0, named))
        + (named < changed.size() ? " and " + (changed.size() - named) + " more" : "");
  }

  private static Namespace with(
      Namespace in,
      List<Change.PutTool> newTools,
      List<Change.PutRunbook> newRunbooks,
      Command command) {
    var tools = new LinkedHashMap<>(in.tools());
    newTools.forEach(put -> tools.compute(put.name(), (_, old) -> next(old, put, command)));
    requireRoom(tools, "tools");
    var runbooks = new LinkedHashMap<>(in.runbooks());
    newRunbooks.forEach(put -> runbooks.put(put.name(), next(in, put, command)));
    requireRoom(runbooks, "runbooks");
    return in.withDefinitions(unmodifiableMap(tools), unmodifiableMap(runbooks));
  }

  static Namespace deleteTool(Namespace in, String name) {
    if (!in.tools().containsKey(name)) {
      throw Refusal.missing("tool " + name);
    }
    Set<String> callers = in.callersOf(name).keySet();
    if (!callers.isEmpty()) {
      throw Refusal.conflict(
          "Runbooks %s call tool %s. Change or delete them first.".formatted(callers, name));
    }
    List<String> writes = in.settledBy(name);
    if (!writes.isEmpty()) {
      throw Refusal.conflict(
          "Tools %s settle their doubts through tool %s. Change or delete them first."
              .formatted(writes, name));
    }
    return in.withDefinitions(Copies.with(in.tools(), name, null), in.runbooks());
  }

  static Namespace deleteRunbook(Namespace in, String name) {
    if (!in.runbooks().containsKey(name)) {
      throw Refusal.missing("runbook " + name);
    }
    if (in.alertRoutes().stream().anyMatch(route -> route.runbook().equals(name))) {
      throw Refusal.conflict(
          "An alert route starts runbook %s. Remove the route first.".formatted(name));
    }
    return in.withDefinitions(in.tools(), Copies.with(in.runbooks(), name, null));
  }

  static Namespace putAlertRoutes(Namespace in, List<AlertRoute> routes) {
    for (AlertRoute route : routes) {
      if (!in.runbooks().containsKey(route.runbook())) {
        throw Refusal.conflict(
            "There is no runbook %s. Define it before its route.".formatted(route.runbook()));
      }
    }
    return in.withAlertRoutes(routes);
  }

  private static ToolEntry next(@Nullable ToolEntry old, Change.PutTool put, Command command) {
    return old != null && old.current().source().equals(put.source())
        ? old
        : new ToolEntry(
            next(old == null ? null : old.current(), put.source(), command), put.effect());
  }

  private static RunbookEntry next(Namespace in, Change.PutRunbook put, Command command) {
    RunbookEntry old = in.runbooks().get(put.name());
    if (old != null && old.current().source().equals(put.source())) {
      return old;
    }
    return new RunbookEntry(
        Copies.appended(
            old == null ? List.of() : old.versions(),
            new Definition(
                in.lastVersionOf(put.name()) + 1, put.source(), command.by(), command.at()),
            CatalogLimits.KEPT_VERSIONS),
        put.tools().keySet().stream().sorted().toList());
  }

  private static Definition next(@Nullable Definition old, Json source, Command command) {
    return new Definition(old == null ? 1 : old.version() + 1, source, command.by(), command.at());
  }

  private static void requireRoom(Map<String, ?> definitions, String what) {
    if (definitions.size() > CatalogLimits.MAX_DEFINITIONS) {
      throw Refusal.conflict(
          "A namespace holds at most %d %s. Delete some."
              .formatted(CatalogLimits.MAX_DEFINITIONS, what));
    }
  }
}
