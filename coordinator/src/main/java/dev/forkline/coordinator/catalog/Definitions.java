package dev.forkline.coordinator.catalog;

import static java.util.Collections.unmodifiableMap;
import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Sets;
import com.google.common.collect.TreeMultimap;
import dev.forkline.coordinator.catalog.Namespace.RunbookEntry;
import dev.forkline.coordinator.catalog.Namespace.ToolEntry;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.file.DefinitionId;
import dev.forkline.runbook.file.Document;
import dev.forkline.runbook.tool.Settle;
import dev.forkline.runbook.tool.ToolEffect;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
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
    return Triggers.requireTools(requireRoom(with(in, List.of(put), List.of(), command)));
  }

  static Namespace putRunbook(Namespace in, Change.PutRunbook put, Command command) {
    if (!in.effects().entrySet().containsAll(put.tools().entrySet())) {
      throw new Refusal(Verdict.Cause.STALE, "A tool that this runbook calls has just changed.");
    }
    Triggers.requireChecked(in, List.of(put), Set.of());
    return requireRoom(with(in, List.of(), List.of(put), command));
  }

  static Namespace define(Namespace in, Change.Define all, Command command) {
    if (!in.basisOf(all.tools(), all.runbooks()).equals(all.basis())) {
      throw new Refusal(
          Verdict.Cause.STALE, "A tool or a runbook that goes with these has just changed.");
    }
    Set<DefinitionId> deleted = all.deleted();
    Triggers.requireChecked(in, all.runbooks(), Sets.union(all.sources().keySet(), deleted));
    Namespace claimed = all.claim() == null ? in : all.claim().applyTo(in, all.sources().keySet());
    Namespace defined = with(claimed, all.tools(), all.runbooks(), command);
    Namespace after = without(Triggers.put(defined, all.newTriggers(), command), deleted);
    return Triggers.requireTools(requireRoom(after));
  }

  /** What a change has done, for the audit trail. */
  static String describe(Change.Define all, Namespace before) {
    var parts = new ArrayList<>(listed("defined ", all.differing(before)));
    parts.addAll(listed("deleted ", List.copyOf(all.deleted())));
    Claim claim = all.claim();
    if (claim != null) {
      parts.addAll(listed("took over ", claim.adopted(before, all.sources().keySet())));
    }
    return String.join("; ", parts) + (claim == null ? "" : ", for owner " + claim.owner());
  }

  private static List<String> listed(String verb, List<DefinitionId> ids) {
    return ids.isEmpty() ? List.of() : List.of(verb + some(ids));
  }

  /** As many as a person will read. */
  static String some(List<?> all) {
    return all.stream().limit(MAX_NAMED).map(Object::toString).collect(Collectors.joining(", "))
        + (all.size() > MAX_NAMED ? " and " + (all.size() - MAX_NAMED) + " more" : "");
  }

  private static Namespace with(
      Namespace in,
      List<Change.PutTool> newTools,
      List<Change.PutRunbook> newRunbooks,
      Command command) {
    var tools = new LinkedHashMap<>(in.tools());
    newTools.forEach(put -> tools.compute(put.name(), (_, old) -> next(old, put, command)));
    var runbooks = new LinkedHashMap<>(in.runbooks());
    newRunbooks.forEach(put -> runbooks.put(put.name(), next(in, put, command)));
    return in.withDefinitions(unmodifiableMap(tools), unmodifiableMap(runbooks));
  }

  /** Deletes them together, so they may use each other. Nothing that stays may use them. */
  static Namespace without(Namespace in, Set<DefinitionId> deleted) {
    if (deleted.isEmpty()) {
      return in;
    }
    var tools = new LinkedHashMap<>(in.tools());
    var runbooks = new LinkedHashMap<>(in.runbooks());
    var triggers = Copies.of(in.triggers());
    var owners = Copies.of(in.owners());
    for (DefinitionId id : deleted) {
      if (in.current(id) == null) {
        throw Refusal.missing(id);
      }
      owners.remove(id.toString());
      switch (id.kind()) {
        case TOOL -> tools.remove(id.name());
        case RUNBOOK -> runbooks.remove(id.name());
        default -> triggers.remove(id.toString());
      }
    }
    Namespace after =
        in.withDefinitions(unmodifiableMap(tools), unmodifiableMap(runbooks))
            .with(triggers, owners);
    requireUnused(deleted, after);
    return after;
  }

  private static void requireUnused(Set<DefinitionId> deleted, Namespace in) {
    var callers = TreeMultimap.<String, String>create();
    in.runbooks().forEach((name, it) -> it.tools().forEach(tool -> callers.put(tool, name)));
    var settling = TreeMultimap.<String, String>create();
    in.tools()
        .forEach(
            (name, tool) -> {
              String read =
                  tool.effect() == ToolEffect.WRITE
                      ? Settle.calledBy(tool.current().source())
                      : null;
              if (read != null) {
                settling.put(read, name);
              }
            });
    Set<String> routed = in.alertRoutes().stream().map(AlertRoute::runbook).collect(toSet());
    for (DefinitionId id : deleted) {
      if (id.kind() == Document.Kind.TOOL && callers.containsKey(id.name())) {
        throw Refusal.conflict(
            "Runbooks %s call %s. Change or delete them first."
                .formatted(callers.get(id.name()), id));
      }
      if (id.kind() == Document.Kind.TOOL && settling.containsKey(id.name())) {
        throw Refusal.conflict(
            "Tools %s settle their doubts through %s. Change or delete them first."
                .formatted(settling.get(id.name()), id));
      }
      if (id.kind() == Document.Kind.RUNBOOK && routed.contains(id.name())) {
        throw Refusal.conflict("An alert route starts %s. Remove the route first.".formatted(id));
      }
    }
    Triggers.requireUnused(deleted, in);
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

  static Definition next(@Nullable Definition old, Json source, Command command) {
    return new Definition(old == null ? 1 : old.version() + 1, source, command.by(), command.at());
  }

  private static Namespace requireRoom(Namespace in) {
    requireRoom(in.tools(), "tools");
    requireRoom(in.runbooks(), "runbooks");
    Triggers.requireRoom(in);
    return in;
  }

  private static void requireRoom(Map<String, ?> definitions, String what) {
    if (definitions.size() > CatalogLimits.MAX_DEFINITIONS) {
      throw Refusal.conflict(
          "A namespace holds at most %d %s. Delete some."
              .formatted(CatalogLimits.MAX_DEFINITIONS, what));
    }
  }
}
