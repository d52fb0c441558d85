package dev.forkline.api.alerts;

import dev.forkline.api.http.ProblemException;
import dev.forkline.coordinator.Coordinator;
import dev.forkline.core.codec.Formats;
import dev.forkline.core.protocol.Reply;
import dev.forkline.core.protocol.Request;
import dev.forkline.core.state.Firing;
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
   */
  record Known(long startsAt, Firing.@Nullable Response response) {}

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
    Firing firing = tell(new Request.AlertFires(key, alert.startsAt(), alert.maxAgeMillis()));
    long startsAt = firing == null ? alert.startsAt() : firing.startsAt();
    Firing.Response stored = firing == null ? null : firing.response();
    Firing.Response response =
        stored != null
            ? stored
            : catalogAlerts.responseTo(
                key.namespace(), alert, coordinator.catalog().state().alerts());
    if (response != null && !response.status().isEnded()) {
      response = new Firing.Response(response.runbook(), response.workflow(), statusOf(response));
      if (!response.equals(stored)) {
        answered(startsAt, response);
      }
    }
    return new Known(startsAt, response);
  }

  void resolved() {
    tell(new Request.AlertResolved(key));
  }

  void answered(long startsAt, Firing.Response response) {
    tell(new Request.AlertAnswered(key, startsAt, response));
  }

  private Status statusOf(Firing.Response response) {
    var workflow = new WorkflowKey(key.namespace(), response.workflow());
    var withoutSteps = new Request.Get(workflow, Integer.MAX_VALUE, 0, Status.RUNNING, 0);
    return switch (ask(withoutSteps)) {
      case Reply.Found found -> found.progress().status();
      case Reply.Expired(var status) -> status;
      // Its id has gone before any repeat saw how it ended, so it may have paged nobody.
      default -> Status.FAILED;
    };
  }

  private @Nullable Firing tell(Request news) {
    return inShards ? ((Reply.Heard) ask(news)).firing() : null;
  }

  private Reply ask(Request request) {
    Reply reply = coordinator.ask(request).join();
    if (reply instanceof Reply.Refused(var cause, var message) && cause != Reply.Cause.NOT_FOUND) {
      throw new ProblemException(503, message);
    }
    return reply;
  }
}
