package dev.forkline.api.alerts;

import static java.util.Objects.requireNonNull;

import dev.forkline.api.alerts.RuleGroups.Pending;
import dev.forkline.api.http.ProblemException;
import dev.forkline.coordinator.Coordinator;
import dev.forkline.core.protocol.Reply;
import dev.forkline.core.protocol.Request;
import dev.forkline.core.state.Program;
import dev.forkline.core.state.WorkflowKey;
import dev.forkline.runbook.model.Runbook;
import dev.forkline.runbook.route.Route;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Follows one Prometheus for one namespace, and prepares each pending alert once, just in time. */
final class PendingWatch {
  /** The workflow id that its calls carry. */
  private static final String ID = "pending-alerts";

  private static final Logger LOG = LoggerFactory.getLogger(PendingWatch.class);
  private static final long MIN_PAUSE_MILLIS = 1_000;
  private static final long MAX_PAUSE_MILLIS = 5_000;
  private static final int MAX_PER_TICK = 250;

  /** An annotation may change at each evaluation, so it is no part of this. */
  private record Episode(Map<String, String> labels, long firesAt) {
    static Episode of(Pending alert) {
      return new Episode(alert.labels(), alert.firesAt());
    }
  }

  private final Coordinator coordinator;
  private final String namespace;
  private final String tool;
  private final Set<Episode> prepared = new HashSet<>();
  private List<Pending> pending = List.of();
  private @Nullable CompletableFuture<Reply> look;
  private long lookAt;
  private @Nullable String trouble;

  PendingWatch(Coordinator coordinator, String namespace, String tool) {
    this.coordinator = coordinator;
    this.namespace = namespace;
    this.tool = tool;
  }

  /** Called often, by one thread. It never blocks. */
  void tick(List<Route> routes) {
    long now = coordinator.now();
    if (look != null && look.isDone()) {
      lookAt = now + takeIn(look);
      look = null;
    } else if (look == null && now >= lookAt) {
      var request = new Request.Look(new WorkflowKey(namespace, ID), tool);
      look = coordinator.ask(request, Request.Look.MAX_MILLIS + Coordinator.PATIENCE_MILLIS);
    }
    int asked = 0;
    for (Pending alert : pending) {
      if (asked < MAX_PER_TICK
          && !prepared.contains(Episode.of(alert))
          && prepareIfDue(alert, routes, alert.firesAt() - coordinator.lead().timeOfDay(now))) {
        prepared.add(Episode.of(alert));
        asked++;
      }
    }
  }

  /** Returns how long to leave Prometheus alone. It has news only after an evaluation. */
  private long takeIn(CompletableFuture<Reply> ended) {
    pending = List.of();
    try {
      Reply reply = ended.join();
      if (reply instanceof Reply.Looked(var output)) {
        RuleGroups groups = RuleGroups.read(output.tree());
        pending = groups.pending();
        prepared.retainAll(pending.stream().map(Episode::of).collect(Collectors.toSet()));
        note(null);
        return Math.clamp(groups.intervalMillis() / 2, MIN_PAUSE_MILLIS, MAX_PAUSE_MILLIS);
      }
      note(((Reply.Refused) reply).message());
    } catch (ProblemException unfit) {
      note(unfit.detail());
    } catch (CompletionException noLeader) {
      return MIN_PAUSE_MILLIS;
    }
    return MAX_PAUSE_MILLIS;
  }

  private void note(@Nullable String latest) {
    if (latest == null && trouble != null) {
      LOG.info("The pending alerts of {}/{} can be read again.", namespace, tool);
    } else if (!Objects.equals(latest, trouble)) {
      LOG.warn("No alert is prepared while {}/{} cannot be read: {}", namespace, tool, latest);
    }
    trouble = latest;
  }

  /** Returns whether nothing more is to be done for it. */
  private boolean prepareIfDue(Pending alert, List<Route> routes, long dueInMillis) {
    if (dueInMillis > Route.MAX_AHEAD_MILLIS) {
      return false;
    }
    for (Route route : routes) {
      Map<String, String> labels = labels(alert, route);
      if (route.matches(labels)) {
        if (!isOurs(route)) {
          return true;
        }
        boolean due = dueInMillis <= requireNonNull(route.prepare()).aheadMillis();
        if (due) {
          prepare(route, Alert.pending(labels, alert.annotations()), dueInMillis);
        }
        return due;
      }
    }
    return true;
  }

  private boolean isOurs(Route route) {
    return tool.equals(route.tool());
  }

  /** As in Prometheus, an alert's own label outranks an external one. */
  private Map<String, String> labels(Pending alert, Route route) {
    Route.Prepare source = route.prepare();
    var labels = new TreeMap<>(source != null && isOurs(route) ? source.labels() : Map.of());
    labels.putAll(alert.labels());
    return labels;
  }

  /** Nobody waits for the answer: an alert that is not prepared runs as usual when it fires. */
  private void prepare(Route route, Alert alert, long dueInMillis) {
    Program program = coordinator.catalog().program(namespace, route.runbook());
    if (program == null) {
      return;
    }
    Runbook runbook = Runbook.of(program.runbook());
    try {
      if (route.input().isKnownWhilePending(runbook)) {
        var input = route.input().of(alert, runbook);
        coordinator.ask(
            AlertPreparations.request(namespace, route, alert.labels(), input, dueInMillis));
      }
    } catch (IllegalArgumentException tooLarge) {
      LOG.debug("A pending alert of {} does not fit its runbook", namespace, tooLarge);
    }
  }
}
