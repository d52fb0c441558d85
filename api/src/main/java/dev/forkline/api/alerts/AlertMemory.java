package dev.forkline.api.alerts;

import dev.forkline.coordinator.Coordinator;
import dev.forkline.core.codec.Formats;
import dev.forkline.core.protocol.Reply;
import dev.forkline.core.protocol.Request;
import dev.forkline.core.state.Firing;
import dev.forkline.core.state.Restore;
import dev.forkline.core.state.Status;
import dev.forkline.core.state.WorkflowKey;
import org.jspecify.annotations.Nullable;

/**
 * What the cluster remembers of one alert, in the shard that its fingerprint hashes to. Until an
 * upgrade is complete no shard may store that, and a workflow's id alone stops a repeat.
 */
final class AlertMemory {
  /**
   * A firing.
   *
   * @param startsAt the first of the start times under which it has been delivered
   * @param response its workflow, with the status that that has now
   * @param answeredAt when that workflow started
   * @param possibleRepeat whether the cluster of a backup may have answered it, unknown to this one
   */
  record Known(
      long startsAt, Firing.@Nullable Response response, long answeredAt, boolean possibleRepeat) {}

  private final Coordinator coordinator;
  private final CatalogAlerts catalogAlerts;
  private final Alert alert;
  private final WorkflowKey key;
  private final boolean inShards;

  AlertMemory(Coordinator coordinator, CatalogAlerts catalogAlerts, String namespace, Alert alert) {
    this.coordinator = coordinator;
    this.catalogAlerts = catalogAlerts;
    this.alert = alert;
    key = new WorkflowKey(namespace, alert.fingerprint());
    inShards = coordinator.catalog().format() >= Formats.SECOND;
  }

  Known fires() {
    Firing firing =
        tell(
            new Request.AlertFires(
                key,
                alert.startsAt(),
                Alert.MAX_AGE_MILLIS,
                inThirdFormat() ? alert.seenAt() : null));
    long startsAt = firing == null ? alert.startsAt() : firing.startsAt();
    Firing.Response stored = firing == null ? null : firing.response();
    Firing.Response response =
        stored != null
            ? stored
            : catalogAlerts.responseTo(
                key.namespace(), alert, coordinator.catalog().state().alerts());
    Restore restore = coordinator.catalog().restore();
    boolean beforeRestore =
        restore != null
            && (startsAt < restore.at()
                || (firing != null && firing.firstHeardAt() < restore.at()));
    // A failure is not final, since the workflow can be resumed.
    if (response == null || (response.status().isEnded() && response.status() != Status.FAILED)) {
      return new Known(startsAt, response, Fate.LONG_AGO, beforeRestore);
    }
    Fate fate = Fate.of(coordinator, new WorkflowKey(key.namespace(), response.workflow()));
    if (fate == null && beforeRestore) {
      // A backup copies its shards in turn, so it can hold the response without the workflow.
      return new Known(startsAt, null, Fate.LONG_AGO, true);
    }
    // If its id has gone before any repeat saw how it ended, it may have paged nobody.
    Fate last = fate == null ? new Fate(Status.FAILED, Fate.LONG_AGO) : fate;
    response = new Firing.Response(response.runbook(), response.workflow(), last.status());
    if (!response.equals(stored)) {
      answered(startsAt, response);
    }
    return new Known(startsAt, response, last.startedAt(), beforeRestore);
  }

  void resolved() {
    tell(new Request.AlertResolved(key, inThirdFormat() ? Long.valueOf(alert.startsAt()) : null));
  }

  void answered(long startsAt, Firing.Response response) {
    tell(new Request.AlertAnswered(key, startsAt, response));
  }

  private boolean inThirdFormat() {
    return coordinator.catalog().format() >= Formats.THIRD;
  }

  private @Nullable Firing tell(Request news) {
    return inShards ? ((Reply.Heard) Fate.ask(coordinator, news)).firing() : null;
  }
}
