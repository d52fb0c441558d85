package dev.forkline.coordinator.catalog;

import dev.forkline.coordinator.catalog.Namespace.RunbookEntry;
import dev.forkline.coordinator.catalog.Namespace.ToolEntry;
import dev.forkline.runbook.Json;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The changes to a namespace. After each, every runbook and alert route in it can still run. */
final class Definitions {
  private Definitions() {}

  static Namespace putTool(Namespace in, Change.PutTool put, Command command) {
    ToolEntry old = in.tools().get(put.name());
    if (old == null) {
      requireRoom(in.tools(), "tools");
    } else if (old.current().source().equals(put.source())) {
      return in;
    } else if (old.effect() != put.effect()) {
      for (Definition caller : in.callersOf(put.name()).values()) {
        if (!put.checked().contains(caller.source().digest())) {
          throw new Refusal(
              Verdict.Cause.STALE, "A runbook that calls this tool has just changed.");
        }
      }
    }
    var tool =
        new ToolEntry(
            next(old == null ? null : old.current(), put.source(), command), put.effect());
    return new Namespace(
        Copies.with(in.tools(), put.name(), tool),
        in.runbooks(),
        in.alertRoutes(),
        in.hosts(),
        in.quota());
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
    return new Namespace(
        Copies.with(in.tools(), name, null),
        in.runbooks(),
        in.alertRoutes(),
        in.hosts(),
        in.quota());
  }

  static Namespace putRunbook(Namespace in, Change.PutRunbook put, Command command) {
    if (!in.effects().entrySet().containsAll(put.tools().entrySet())) {
      throw new Refusal(Verdict.Cause.STALE, "A tool that this runbook calls has just changed.");
    }
    RunbookEntry old = in.runbooks().get(put.name());
    if (old == null) {
      requireRoom(in.runbooks(), "runbooks");
    } else if (old.current().source().equals(put.source())) {
      return in;
    }
    var runbook =
        new RunbookEntry(
            Copies.appended(
                old == null ? List.of() : old.versions(),
                next(old == null ? null : old.current(), put.source(), command),
                CatalogLimits.KEPT_VERSIONS),
            put.tools().keySet().stream().sorted().toList());
    return new Namespace(
        in.tools(),
        Copies.with(in.runbooks(), put.name(), runbook),
        in.alertRoutes(),
        in.hosts(),
        in.quota());
  }

  static Namespace deleteRunbook(Namespace in, String name) {
    if (!in.runbooks().containsKey(name)) {
      throw Refusal.missing("runbook " + name);
    }
    if (in.alertRoutes().stream().anyMatch(route -> route.runbook().equals(name))) {
      throw Refusal.conflict(
          "An alert route starts runbook %s. Remove the route first.".formatted(name));
    }
    return new Namespace(
        in.tools(),
        Copies.with(in.runbooks(), name, null),
        in.alertRoutes(),
        in.hosts(),
        in.quota());
  }

  static Namespace putAlertRoutes(Namespace in, List<AlertRoute> routes) {
    for (AlertRoute route : routes) {
      if (!in.runbooks().containsKey(route.runbook())) {
        throw Refusal.conflict(
            "There is no runbook %s. Define it before its route.".formatted(route.runbook()));
      }
    }
    return new Namespace(in.tools(), in.runbooks(), routes, in.hosts(), in.quota());
  }

  private static Definition next(@Nullable Definition old, Json source, Command command) {
    return new Definition(old == null ? 1 : old.version() + 1, source, command.by(), command.at());
  }

  private static void requireRoom(Map<String, ?> definitions, String what) {
    if (definitions.size() >= CatalogLimits.MAX_DEFINITIONS) {
      throw Refusal.conflict(
          "A namespace holds at most %d %s. Delete some."
              .formatted(CatalogLimits.MAX_DEFINITIONS, what));
    }
  }
}
