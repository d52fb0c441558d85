package dev.forkline.api.alerts;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.forkline.api.http.ProblemException;
import dev.forkline.coordinator.Coordinator;
import dev.forkline.core.protocol.Reply;
import dev.forkline.core.protocol.Request;
import dev.forkline.core.state.Firing;
import dev.forkline.core.state.Restore;
import dev.forkline.core.state.Status;
import dev.forkline.core.state.WorkflowKey;
import org.jspecify.annotations.Nullable;

/** What the cluster remembers of one alert, in the shard that its fingerprint hashes to. */
final class AlertMemory {
  /**
   * The firing that answers for a delivery.
   *
   * @param response its workflow, with the status that that has now
   * @param noted the last workflow that the firing names, even if a restore has lost it
   * @param possibleRepeat whether the cluster of a backup may have answered it, unknown to this one
   */
  record Known(
      Firing firing,
      Firing.@Nullable Response response,
      @Nullable String noted,
      boolean possibleRepeat) {}

  private final Coordinator coordinator;
  private final CatalogAlerts catalogAlerts;
  private final Alert alert;
  private final WorkflowKey key;

  AlertMemory(Coordinator coordinator, CatalogAlerts catalogAlerts, String namespace, Alert alert) {
    this.coordinator = coordinator;
    this.catalogAlerts = catalogAlerts;
    this.alert = alert;
    key = new WorkflowKey(namespace, alert.fingerprint());
  }

  /** A delivery that may be a late copy or a relapse ends here, with a 503. */
  Firing fires(Firing.@Nullable Delivery toKeep) {
    return requireNonNull(
        tell(
            new Request.AlertFires(
                key, alert.startsAt(), alert.seenAt(), alert.activeAt(), toKeep)));
  }

  /** Looks up what has become of the firing's workflows. */
  Known recall(Firing firing) {
    boolean beforeRestore = beganBeforeRestore(firing);
    // The delivery that chose an id may never say that its workflow has started.
    AlertWorkflowState begun = firing.chosen() == null ? null : fate(firing.chosen());
    Firing.Response last =
        begun == null ? responseOf(firing) : begun.asResponse(requireNonNull(firing.chosen()));
    if (last == null) {
      return new Known(firing, null, null, beforeRestore);
    }
    Firing.Response current = begun == null ? lookUp(last, beforeRestore) : last;
    if (current != null && (begun != null || !current.equals(firing.response()))) {
      answered(firing, current);
    }
    return new Known(firing, current, last.workflow(), beforeRestore);
  }

  /** A Prometheus that restarts gives its alerts a new start, but keeps their active time. */
  private boolean beganBeforeRestore(Firing firing) {
    Restore restore = coordinator.catalog().restore();
    if (restore == null) {
      return false;
    }
    long began = Math.min(firing.startsAt(), requireNonNullElse(alert.activeAt(), Long.MAX_VALUE));
    return began < coordinator.lead().timeOfDay(restore.doneBy())
        || firing.firstHeardAt() < restore.doneBy()
        || restore.followedTimeAhead(began, coordinator.now())
        || restore.followedTimeAhead(firing.firstHeardAt(), coordinator.now());
  }

  private Firing.@Nullable Response responseOf(Firing firing) {
    return firing.response() != null || firing.startsAt() != alert.startsAt()
        ? firing.response()
        : catalogAlerts.responseTo(key.namespace(), alert, coordinator.catalog().state().alerts());
  }

  /** With the status that its workflow has now, or null if a restore has lost that. */
  private Firing.@Nullable Response lookUp(Firing.Response last, boolean beforeRestore) {
    // A failure is not final, since the workflow can be resumed.
    if (last.status().isEnded() && last.status() != Status.FAILED) {
      return last;
    }
    AlertWorkflowState fate = fate(last.workflow());
    if (fate == null && beforeRestore) {
      return null; // A backup copies its shards in turn, so it can hold one without the other.
    }
    // If its id has gone before any repeat saw how it ended, it may have paged nobody.
    return new Firing.Response(
        last.runbook(), last.workflow(), fate == null ? Status.FAILED : fate.status());
  }

  /** Returns its latest firing, which need not be the one that this notice ends. */
  @Nullable Firing resolved() {
    return tell(new Request.AlertResolved(key, alert.startsAt(), alert.endsAt()));
  }

  /**
   * The id under which to start the firing's next workflow. Deliveries whose routes or start times
   * differ get the same one, so that its shard lets only one of them start anything.
   */
  String choose(Known known, String runbook) {
    long startsAt = known.firing().startsAt();
    Firing firing =
        tell(new Request.AlertChooses(key, startsAt, known.noted(), proposal(known, runbook)));
    if (firing == null || firing.startsAt() != startsAt) {
      throw new ProblemException(503, "The alert has just fired anew. Ask again.");
    }
    Firing.Response last = firing.response();
    return last != null && !last.workflow().equals(known.noted())
        ? last.workflow()
        : requireNonNull(firing.chosen());
  }

  /** An id is numbered if an earlier firing has it, or a workflow of this one that has failed. */
  private String proposal(Known known, String runbook) {
    String first = alert.workflowId(runbook);
    if (known.response() == null && alert.startsAt() >= known.firing().startsAt()) {
      return first; // Whatever has this id is this very firing's, as after a restore.
    }
    String id = first;
    for (int number = 2; fate(id) != null; number++) {
      id = first + "." + number;
    }
    return id;
  }

  void answered(Firing firing, Firing.Response response) {
    tell(new Request.AlertAnswered(key, firing.startsAt(), response));
  }

  @Nullable AlertWorkflowState fate(String workflow) {
    return AlertWorkflowState.of(coordinator, new WorkflowKey(key.namespace(), workflow));
  }

  private @Nullable Firing tell(Request news) {
    return ((Reply.Heard) AlertWorkflowState.ask(coordinator, news)).firing();
  }
}
