package dev.forkline.api.admin;

import static java.util.Objects.requireNonNull;

import dev.forkline.api.http.ProblemException;
import dev.forkline.coordinator.catalog.AlertRoute;
import dev.forkline.coordinator.catalog.Change;
import dev.forkline.coordinator.catalog.Namespace;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.document.Mistake;
import dev.forkline.runbook.file.DefinitionId;
import dev.forkline.runbook.file.Document;
import dev.forkline.runbook.model.Runbook;
import dev.forkline.runbook.route.Trigger;
import dev.forkline.runbook.tool.KnownTools;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The triggers of a namespace as a change would leave them, judged with their runbooks. */
final class ProposedTriggers {
  private final Namespace in;
  private final Map<String, Json> runbooks;
  private final List<Document> applied;

  /** The digests of the stored triggers that fit a new version of a runbook, by its name. */
  private final Map<String, List<String>> checked = new HashMap<>();

  /** Refuses new {@code runbooks} that a trigger which stays would no longer fit. */
  ProposedTriggers(
      Namespace in,
      Map<String, Json> runbooks,
      List<Document> documents,
      Set<DefinitionId> deleted) {
    this.in = in;
    this.runbooks = runbooks;
    applied = documents.stream().filter(document -> document.kind().isTrigger()).toList();
    var gone = new HashSet<>(deleted);
    applied.forEach(document -> gone.add(document.id()));
    in.triggersById()
        .forEach(
            (id, trigger) -> {
              if (!gone.contains(id) && runbooks.containsKey(trigger.runbook())) {
                Json source = trigger.current().source();
                requireFit("The " + id, Trigger.of(source), _ -> true);
                checked
                    .computeIfAbsent(trigger.runbook(), _ -> new ArrayList<>())
                    .add(source.digest());
              }
            });
    for (AlertRoute listed : in.alertRoutes()) {
      if (runbooks.containsKey(listed.runbook())) {
        // The list cannot change along with a runbook, so only what would lose an alert counts.
        requireFit("An alert route", Trigger.of(listed.document()), ProposedTriggers::losesAlerts);
      }
    }
  }

  private static boolean losesAlerts(Mistake misfit) {
    return misfit.at().toString().matches("(?s)/input/.*|/on_resolved");
  }

  /** Only a new misfit counts, so that a trigger never blocks the mending of its runbook. */
  private void requireFit(String what, Trigger trigger, Predicate<Mistake> counts) {
    String name = trigger.runbook();
    var before = misfits(trigger, stored(name)).stream().map(Mistake::at).toList();
    for (Mistake misfit : misfits(trigger, requireNonNull(runbooks.get(name)))) {
      if (counts.test(misfit) && !before.contains(misfit.at())) {
        throw new ProblemException(
            409,
            "%s would no longer fit runbook %s: %s Change it first or in the same apply, or define the runbook under a new name."
                .formatted(what, name, misfit.cause()));
      }
    }
  }

  private static List<Mistake> misfits(Trigger trigger, Json runbook) {
    return trigger.misfits(Runbook.of(runbook), KnownTools.OPEN);
  }

  private Json stored(String runbook) {
    return requireNonNull(in.runbooks().get(runbook)).current().source();
  }

  /** As {@link Change.PutRunbook#checked}. */
  @Nullable List<String> checkedWith(String runbook) {
    return checked.get(runbook);
  }

  /** Null if there are none. */
  @Nullable List<Change.PutTrigger> puts() {
    return applied.isEmpty() ? null : applied.stream().map(this::put).toList();
  }

  private Change.PutTrigger put(Document document) {
    Trigger trigger = Trigger.of(document.source());
    String name = trigger.runbook();
    Json runbook = runbooks.containsKey(name) ? runbooks.get(name) : stored(name);
    return new Change.PutTrigger(
        document.id().toString(), document.source(), name, runbook.digest(), trigger.tool());
  }
}
