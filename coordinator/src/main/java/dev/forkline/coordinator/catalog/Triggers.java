package dev.forkline.coordinator.catalog;

import dev.forkline.coordinator.catalog.Namespace.TriggerEntry;
import dev.forkline.runbook.file.DefinitionId;
import dev.forkline.runbook.file.Document;
import dev.forkline.runbook.tool.ToolEffect;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Keeps each trigger beside a runbook that it fits. A command's sender judges that, and says which
 * sources it saw, so that a change of either in between is refused.
 */
final class Triggers {
  private Triggers() {}

  /** {@code in} has the runbooks that are defined with them. */
  static Namespace put(Namespace in, List<Change.PutTrigger> puts, Command command) {
    Map<String, TriggerEntry> triggers = Copies.of(in.triggers());
    for (Change.PutTrigger put : puts) {
      if (!in.isCurrent(put.runbook(), put.checked())) {
        throw new Refusal(Verdict.Cause.STALE, "The runbook of " + put.id() + " has just changed.");
      }
      Definition old = in.current(DefinitionId.parse(put.id()));
      if (old == null || !old.source().equals(put.source())) {
        Definition next = Definitions.next(old, put.source(), command);
        triggers.put(put.id(), new TriggerEntry(next, put.runbook(), put.tool()));
      }
    }
    return in.with(triggers, Copies.of(in.owners()));
  }

  /** {@code gone} are replaced or deleted along with these runbooks' change. */
  static void requireChecked(Namespace in, List<Change.PutRunbook> puts, Set<DefinitionId> gone) {
    Map<String, Change.PutRunbook> changed =
        puts.stream()
            .filter(put -> !in.isCurrent(put.name(), put.source().digest()))
            .collect(Collectors.toMap(Change.PutRunbook::name, put -> put));
    in.triggersById()
        .forEach(
            (id, trigger) -> {
              Change.PutRunbook put = gone.contains(id) ? null : changed.get(trigger.runbook());
              if (put != null
                  && (put.checked() == null
                      || !put.checked().contains(trigger.current().source().digest()))) {
                throw new Refusal(Verdict.Cause.STALE, "Its " + id + " has just changed.");
              }
            });
  }

  static void requireUnused(Set<DefinitionId> deleted, Namespace in) {
    in.triggersById()
        .forEach(
            (id, trigger) -> {
              if (deleted.contains(new DefinitionId(Document.Kind.RUNBOOK, trigger.runbook()))) {
                throw Refusal.conflict(
                    "The %s starts runbook %s. Change or delete it first."
                        .formatted(id, trigger.runbook()));
              }
            });
    requireTools(in);
  }

  /** Returns the namespace, if each tool that a trigger calls is there and is no write. */
  static Namespace requireTools(Namespace in) {
    in.triggersById()
        .forEach(
            (id, trigger) -> {
              Namespace.ToolEntry tool =
                  trigger.tool() == null ? null : in.tools().get(trigger.tool());
              if (trigger.tool() != null && (tool == null || tool.effect() == ToolEffect.WRITE)) {
                throw Refusal.conflict(
                    "The %s needs the read tool %s. Change or delete it first."
                        .formatted(id, trigger.tool()));
              }
            });
    return in;
  }

  static void requireRoom(Namespace in) {
    var counts = new EnumMap<Document.Kind, Integer>(Document.Kind.class);
    for (DefinitionId id : in.triggersById().keySet()) {
      if (counts.merge(id.kind(), 1, Integer::sum) > CatalogLimits.MAX_TRIGGERS) {
        throw Refusal.conflict(
            "A namespace holds at most %d %s. Delete some."
                .formatted(CatalogLimits.MAX_TRIGGERS, id.kind().plural()));
      }
    }
  }
}
