package dev.forkline.api.alerts;

import static java.util.Objects.requireNonNull;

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
   * @param noted the last workflow that the firing names, even if a restore has lost it
   * @param later whether it began after the delivered alert did, and that may be a firing of its
   *     own. A start time that is first heard once this one has had a workflow is taken for a
   *     peer's.
   * @param own the id that the delivered start time has chosen as a firing of its own
   * @param justHeard whether its first delivery may still be starting its workflow
   */
  record Known(
      long startsAt,
      Firing.@Nullable Response response,
      long answeredAt,
      boolean possibleRepeat,
      @Nullable String noted,
      boolean later,
      @Nullable String own,
      boolean justHeard) {}

  /** About how long a delivery waits for a leader. */
  private static final long STARTING_MILLIS = 5_000;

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
    inShards = coordinator.format() >= Formats.SECOND;
  }

  /** Null if it is an earlier firing of the alert, which has had its workflow. */
  @Nullable Known fires() {
    Firing firing =
        tell(
            new Request.AlertFires(
                key,
                alert.startsAt(),
                Alert.MAX_AGE_MILLIS,
                inThirdFormat() ? alert.seenAt() : null));
    boolean apart = firing != null && !outlastsTheStartOf(firing);
    // A later firing is seen after this one's start whether or not the two overlap.
    if (firing != null
        && firing.answeredEarlier(alert.startsAt())
        && (apart || alert.startsAt() > firing.startsAt())) {
      return null;
    }
    if (firing != null && firing.chosen() != null) {
      // The delivery that chose it may never say that it has started.
      Fate begun = fate(firing.chosen());
      if (begun != null) {
        firing = answered(firing.startsAt(), begun.asResponse(firing.chosen()));
      }
    }
    long startsAt = firing == null ? alert.startsAt() : firing.startsAt();
    String own = firing == null ? null : firing.chosenEarlier(alert.startsAt());
    boolean justHeard =
        firing != null
            && inThirdFormat()
            && firing.lastHeardAt() - firing.firstHeardAt() < STARTING_MILLIS;
    Firing.Response stored = firing == null ? null : firing.response();
    // Before the third format, nothing tells an earlier firing from the other server of a pair.
    boolean later =
        apart && alert.startsAt() < startsAt && (own != null || stored == null || !inThirdFormat());
    Firing.Response response =
        stored != null
            ? stored
            : catalogAlerts.responseTo(
                key.namespace(), alert, coordinator.catalog().state().alerts());
    String noted = response == null ? null : response.workflow();
    Restore restore = coordinator.catalog().restore();
    boolean beforeRestore =
        restore != null
            && ((later ? alert.startsAt() : startsAt) < restore.at()
                || (firing != null && firing.firstHeardAt() < restore.at()));
    // A failure is not final, since the workflow can be resumed.
    if (response == null || (response.status().isEnded() && response.status() != Status.FAILED)) {
      return new Known(
          startsAt, response, Fate.LONG_AGO, beforeRestore, noted, later, own, justHeard);
    }
    Fate fate = fate(response.workflow());
    if (fate == null && beforeRestore) {
      // A backup copies its shards in turn, so it can hold the response without the workflow.
      return new Known(startsAt, null, Fate.LONG_AGO, true, noted, later, own, justHeard);
    }
    // If its id has gone before any repeat saw how it ended, it may have paged nobody.
    Fate last = fate == null ? new Fate(null, Status.FAILED, Fate.LONG_AGO) : fate;
    response = new Firing.Response(response.runbook(), response.workflow(), last.status());
    if (!response.equals(stored)) {
      answered(startsAt, response);
    }
    return new Known(
        startsAt, response, last.startedAt(), beforeRestore, noted, later, own, justHeard);
  }

  /** Whether the delivery shows that its alert still fired once this firing had begun. */
  private boolean outlastsTheStartOf(Firing firing) {
    Long seenAt = alert.seenAt();
    // The firing does not take on a time that is far ahead.
    return (seenAt != null && seenAt <= firing.lastedUntil())
        ? seenAt > firing.startsAt()
        : firing.lastHeardAt() - firing.firstHeardAt() > Alert.MAX_AGE_MILLIS;
  }

  void resolved() {
    tell(new Request.AlertResolved(key, inThirdFormat() ? Long.valueOf(alert.startsAt()) : null));
  }

  /**
   * The id under which to start the firing's next workflow. Deliveries whose routes differ get the
   * same one, so that its shard lets only one of them start anything.
   *
   * @param noted the last workflow that the firing was seen to name
   * @return null if the firing has had its workflow meanwhile, and has been replaced
   */
  @Nullable String choose(long startsAt, @Nullable String noted, String wanted) {
    Firing firing =
        inThirdFormat() ? tell(new Request.AlertChooses(key, startsAt, noted, wanted)) : null;
    if (firing == null) {
      return wanted;
    }
    if (firing.startsAt() != startsAt) {
      return firing.answeredEarlier(startsAt) ? null : firing.chosenEarlier(startsAt);
    }
    Firing.Response last = firing.response();
    return last != null && !last.workflow().equals(noted)
        ? last.workflow()
        : requireNonNull(firing.chosen());
  }

  @Nullable Firing answered(long startsAt, Firing.Response response) {
    return tell(new Request.AlertAnswered(key, startsAt, response));
  }

  @Nullable Fate fate(String workflow) {
    return Fate.of(coordinator, new WorkflowKey(key.namespace(), workflow));
  }

  private boolean inThirdFormat() {
    return coordinator.format() >= Formats.THIRD;
  }

  private @Nullable Firing tell(Request news) {
    return inShards ? ((Reply.Heard) Fate.ask(coordinator, news)).firing() : null;
  }
}
