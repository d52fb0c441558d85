package dev.forkline.api.alerts;

import static java.util.Objects.requireNonNullElseGet;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.forkline.api.http.Fields;
import dev.forkline.coordinator.catalog.AlertRoute;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.Limits;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * One alert of a webhook's group.
 *
 * @param seenAt when its rule was last found to hold, if the rule says so in {@link #SEEN_AT}
 */
record Alert(
    boolean firing,
    String fingerprint,
    long startsAt,
    Map<String, String> labels,
    Map<String, String> annotations,
    String generatorUrl,
    @Nullable Long seenAt) {

  /** What a route may put into an input. */
  static final Pattern PART =
      Pattern.compile("(labels|annotations)(\\..+)?|startsAt|fingerprint|generatorURL");

  private static final Pattern FINGERPRINT = Pattern.compile("[A-Za-z0-9]{1,64}");
  private static final Set<String> WHOLE =
      Set.of("labels", "annotations", "startsAt", "fingerprint", "generatorURL");

  /**
   * Alertmanager retries a delivery unchanged for its {@code group_interval}, by default five
   * minutes, and does not say how old one is. A coordinator may add five seconds.
   */
  static final long MAX_AGE_MILLIS = 305_000;

  /**
   * The annotation that holds its rule's evaluation time. No runbook sees it, as it keeps changing.
   */
  private static final String SEEN_AT = "forkline_seen_at";

  private static final Pattern SECONDS =
      Pattern.compile("[0-9]{1,12}(\\.[0-9]{1,20})?([eE]\\+?0?9)?");

  Alert {
    annotations = new TreeMap<>(annotations);
    annotations.remove(SEEN_AT);
  }

  private enum State {
    FIRING,
    RESOLVED
  }

  static Alert read(Fields alert) {
    Map<String, String> annotations = alert.texts("annotations");
    String seenAt = annotations.getOrDefault(SEEN_AT, "").strip();
    return new Alert(
        alert.choice("status", State.class) == State.FIRING,
        alert.text("fingerprint", FINGERPRINT),
        alert.epochMillis("startsAt"),
        alert.texts("labels"),
        annotations,
        alert.has("generatorURL") ? alert.text("generatorURL") : "",
        SECONDS.matcher(seenAt).matches()
            ? Long.valueOf((long) (Double.parseDouble(seenAt) * 1000))
            : null);
  }

  /** One that has not fired. It has only its labels and annotations. */
  static Alert pending(Map<String, String> labels, Map<String, String> annotations) {
    return new Alert(false, "", 0, labels, annotations, "", null);
  }

  /** Whether the input needs nothing that an alert gets only when it fires. */
  static boolean isKnownWhilePending(AlertRoute route, Set<String> declared) {
    return requireNonNullElseGet(route.input(), () -> pending(Map.of(), Map.of()).byName(declared))
        .values()
        .stream()
        .allMatch(part -> part.startsWith("labels") || part.startsWith("annotations"));
  }

  /** Made only of what every delivery of this firing has in common. */
  String workflowId(String runbook, long firstStartsAt) {
    return runbook + "." + fingerprint + "." + firstStartsAt;
  }

  /** A label that the alert lacks is left out, so that the runbook's default applies. */
  Json input(AlertRoute route, Set<String> declared) {
    ObjectNode input = JsonNodeFactory.instance.objectNode();
    requireNonNullElseGet(route.input(), () -> byName(declared))
        .forEach(
            (field, part) -> {
              JsonNode value = part(part);
              if (value != null) {
                input.set(field, value);
              }
            });
    return Json.of(input, Limits.MAX_INPUT_BYTES);
  }

  /**
   * Fills the inputs that a runbook declares by their names. One that declares none gets it all.
   */
  private Map<String, String> byName(Set<String> declared) {
    var parts = new HashMap<String, String>();
    for (String name : declared.isEmpty() ? WHOLE : declared) {
      String source = labels.containsKey(name) ? "labels." : "annotations.";
      parts.put(name, WHOLE.contains(name) ? name : source + name);
    }
    return parts;
  }

  private @Nullable JsonNode part(String part) {
    String[] path = part.split("\\.", 2);
    JsonNodeFactory nodes = JsonNodeFactory.instance;
    JsonNode value =
        switch (path[0]) {
          case "labels" -> object(labels);
          case "annotations" -> object(annotations);
          case "startsAt" -> nodes.textNode(Instant.ofEpochMilli(startsAt).toString());
          case "fingerprint" -> nodes.textNode(fingerprint);
          default -> nodes.textNode(generatorUrl);
        };
    return path.length == 1 ? value : value.get(path[1]);
  }

  private static JsonNode object(Map<String, String> texts) {
    ObjectNode object = JsonNodeFactory.instance.objectNode();
    texts.forEach(object::put);
    return object;
  }
}
