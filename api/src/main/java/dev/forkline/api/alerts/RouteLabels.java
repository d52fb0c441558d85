package dev.forkline.api.alerts;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.api.http.RequestFields;
import dev.forkline.api.workflows.LabelFields;
import dev.forkline.coordinator.catalog.AlertRoute;
import dev.forkline.core.protocol.Particulars;
import dev.forkline.runbook.Labels;
import dev.forkline.runbook.Runbook;
import java.util.HashSet;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** How a route labels its workflows with parts of an alert. */
final class RouteLabels {
  private static final Pattern TEXT_PART =
      Pattern.compile("(labels|annotations)\\..+|startsAt|fingerprint|generatorURL");

  private RouteLabels() {}

  /** Null if the route names none. */
  static @Nullable Map<String, String> read(RequestFields route) {
    Map<String, String> labels = LabelFields.read(route);
    labels.forEach(
        (name, part) -> {
          if (!TEXT_PART.matcher(part).matches()) {
            throw route.wrong(
                "labels." + name,
                "must name a text of the alert, such as labels.service or fingerprint");
          }
        });
    return labels.isEmpty() ? null : labels;
  }

  /** Refuses those that today's version of the runbook would leave out. */
  static void check(RequestFields text, AlertRoute route, Runbook runbook) {
    var names = new HashSet<>(runbook.labels().names());
    for (String name : partsOf(route).keySet()) {
      if (!names.add(name)) {
        throw text.wrong("labels." + name, "is set by runbook " + route.runbook());
      }
    }
    if (names.size() > Labels.MAX_COUNT) {
      throw text.wrong("labels", "and those of the runbook are over " + Labels.MAX_COUNT);
    }
  }

  /** A part that the alert lacks, or that no label could hold, gives no label. */
  static Particulars of(AlertRoute route, Alert alert) {
    var labels = new TreeMap<String, String>();
    partsOf(route)
        .forEach(
            (name, part) -> {
              JsonNode value = RouteInput.valueOf(part, alert);
              if (value != null && Labels.fits(value.asText())) {
                labels.put(name, value.asText());
              }
            });
    return new Particulars(labels, true, null, false);
  }

  private static Map<String, String> partsOf(AlertRoute route) {
    return requireNonNullElse(route.labels(), Map.of());
  }
}
