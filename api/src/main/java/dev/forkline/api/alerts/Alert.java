package dev.forkline.api.alerts;

import dev.forkline.api.http.RequestFields;
import dev.forkline.runbook.route.AlertParts;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * One alert of a webhook's group.
 *
 * @param endsAt when it resolved, if its notice says so
 * @param seenAt when its rule was last found to hold, if the rule says so in {@link #SEEN_AT}
 * @param activeAt since when its rule has held, if the rule says so in {@link #ACTIVE_AT}
 */
record Alert(
    boolean firing,
    String fingerprint,
    long startsAt,
    @Nullable Long endsAt,
    Map<String, String> labels,
    Map<String, String> annotations,
    String generatorUrl,
    @Nullable Long seenAt,
    @Nullable Long activeAt)
    implements AlertParts {

  private static final Pattern FINGERPRINT = Pattern.compile("[A-Za-z0-9]{1,64}");

  /**
   * The annotation that holds its rule's evaluation time. No runbook sees it, as it keeps changing.
   */
  private static final String SEEN_AT = "forkline_seen_at";

  private static final String ACTIVE_AT = "forkline_active_at";

  private static final Pattern SECONDS =
      Pattern.compile("[0-9]{1,12}(\\.[0-9]{1,20})?([eE]\\+?0?9)?");

  Alert {
    annotations = new TreeMap<>(annotations);
    annotations.remove(SEEN_AT);
    annotations.remove(ACTIVE_AT);
  }

  private enum State {
    FIRING,
    RESOLVED
  }

  static Alert read(RequestFields alert) {
    Map<String, String> annotations = alert.texts("annotations");
    boolean firing = alert.choice("status", State.class) == State.FIRING;
    String fingerprint = alert.text("fingerprint", FINGERPRINT);
    long startsAt = alert.epochMillis("startsAt");
    return new Alert(
        firing,
        fingerprint,
        startsAt,
        firing ? null : endOf(alert, startsAt),
        alert.texts("labels"),
        annotations,
        alert.has("generatorURL") ? alert.text("generatorURL") : "",
        timeIn(annotations, SEEN_AT),
        timeIn(annotations, ACTIVE_AT));
  }

  private static @Nullable Long timeIn(Map<String, String> annotations, String name) {
    String seconds = annotations.getOrDefault(name, "").strip();
    return SECONDS.matcher(seconds).matches()
        ? Long.valueOf((long) (Double.parseDouble(seconds) * 1000))
        : null;
  }

  /** Go writes a time that is not set as the year 1. */
  private static @Nullable Long endOf(RequestFields alert, long startsAt) {
    long endsAt = alert.has("endsAt") ? alert.epochMillis("endsAt") : Long.MIN_VALUE;
    return endsAt < startsAt ? null : endsAt;
  }

  /** One that has not fired. It has only its labels and annotations. */
  static Alert pending(Map<String, String> labels, Map<String, String> annotations) {
    return new Alert(false, "", 0, null, labels, annotations, "", null, null);
  }

  String workflowId(String runbook) {
    return runbook + "." + fingerprint + "." + startsAt;
  }
}
