package dev.forkline.api.alerts;

import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.api.http.ProblemException;
import dev.forkline.api.http.RequestFields;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * What Prometheus's {@code /api/v1/rules} says of alerts that have not fired yet.
 *
 * @param intervalMillis the shortest of the groups' evaluation intervals
 */
record RuleGroups(List<Pending> pending, long intervalMillis) {
  private static final int MAX_SECONDS = Integer.MAX_VALUE;

  /** {@code firesAt} is on Prometheus's clock, and holds if the alert stays active. */
  record Pending(Map<String, String> labels, Map<String, String> annotations, long firesAt) {}

  /**
   * Reads the list that the reply has under {@code data.groups}.
   *
   * @throws ProblemException if it is something else
   */
  static RuleGroups read(JsonNode groups) {
    if (!groups.isArray()) {
      throw ProblemException.invalid("Its output must be the list under data.groups of the reply.");
    }
    var pending = new ArrayList<Pending>();
    long shortest = Long.MAX_VALUE;
    for (JsonNode group : groups) {
      long interval = Math.max(1, millis(RequestFields.of("groups[]", group), "interval"));
      shortest = Math.min(shortest, interval);
      for (JsonNode rule : group.path("rules")) {
        for (JsonNode alert : rule.path("alerts")) {
          if (alert.path("state").asText().equals("pending")) {
            long holdsFor = millis(RequestFields.of("rules[]", rule), "duration");
            // It fires at the first evaluation that finds it active for long enough.
            pending.add(pending(alert, Math.ceilDiv(holdsFor, interval) * interval));
          }
        }
      }
    }
    return new RuleGroups(pending, shortest);
  }

  private static Pending pending(JsonNode text, long firesAfterMillis) {
    RequestFields alert = RequestFields.of("alerts[]", text);
    return new Pending(
        alert.texts("labels"),
        alert.texts("annotations"),
        alert.epochMillis("activeAt") + firesAfterMillis);
  }

  private static long millis(RequestFields object, String seconds) {
    return Math.round(object.number(seconds, 0, MAX_SECONDS) * 1000);
  }
}
