package dev.forkline.api.alerts;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.forkline.coordinator.catalog.AlertRoute;
import dev.forkline.runbook.DeclaredInput;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.Limits;
import dev.forkline.runbook.Runbook;
import dev.forkline.runbook.Wording;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** How a route fills its runbook's inputs with parts of an alert. */
final class RouteInput {
  /** What a route may put into an input. */
  static final Pattern PART =
      Pattern.compile("(labels|annotations)(\\..+)?|startsAt|fingerprint|generatorURL");

  private static final Set<String> WHOLE =
      Set.of("labels", "annotations", "startsAt", "fingerprint", "generatorURL");

  private final AlertRoute route;
  private final SortedMap<String, DeclaredInput> declared;

  RouteInput(AlertRoute route, Runbook runbook) {
    this.route = route;
    declared = DeclaredInput.allOf(runbook);
  }

  /** Only a label that the alert lacks leaves an input to its default. */
  Json of(Alert alert) {
    ObjectNode input = JsonNodeFactory.instance.objectNode();
    parts(alert.labels().keySet())
        .forEach(
            (name, part) -> {
              JsonNode value = valueOf(part, alert);
              DeclaredInput wanted = declared.get(name);
              if (value != null && wanted != null && part.contains(".")) {
                input.set(name, wanted.fromText(value.textValue()));
              } else if (value != null) {
                input.set(name, value);
              }
            });
    return Json.of(input, Limits.MAX_INPUT_BYTES);
  }

  /** Whether the input needs nothing that an alert gets only when it fires. */
  boolean isKnownWhilePending() {
    return parts(Set.of()).values().stream()
        .allMatch(part -> part.startsWith("labels") || part.startsWith("annotations"));
  }

  /** Why alerts could never start the runbook, or null if they can. */
  @Nullable String misfit() {
    Map<String, String> parts = parts(Set.of());
    for (String name : parts.keySet()) {
      if (!declared.isEmpty() && !declared.containsKey(name)) {
        return "runbook %s has no input \"%s\". %s"
            .formatted(
                route.runbook(),
                name,
                Wording.meant(name, declared.keySet())
                    .map("Change it to \"%s\""::formatted)
                    .orElse("Its inputs are " + String.join(", ", declared.keySet())));
      }
    }
    for (var each : declared.entrySet()) {
      String part = parts.get(each.getKey());
      DeclaredInput input = each.getValue();
      if (part == null && input.required()) {
        return "runbook %s requires the input \"%s\". Map it, or give it a default"
            .formatted(route.runbook(), each.getKey());
      }
      // By name, an optional input is filled only from an alert that happens to have that label.
      boolean alwaysTried =
          route.input() != null || input.required() || WHOLE.contains(each.getKey());
      if (part != null && alwaysTried && !typesOf(part).contains(input.type())) {
        return "input \"%s\" of runbook %s is of type %s, which %s cannot fill"
            .formatted(each.getKey(), route.runbook(), input.type(), part);
      }
    }
    return null;
  }

  private static List<String> typesOf(String part) {
    if (part.contains(".")) {
      return List.of("any", "string", "number", "integer", "boolean");
    }
    return List.of(
        "any", part.equals("labels") || part.equals("annotations") ? "object" : "string");
  }

  /**
   * Without a mapping, the inputs that a runbook declares are filled by their names. One that
   * declares none gets it all.
   */
  private Map<String, String> parts(Set<String> labels) {
    if (route.input() != null) {
      return route.input();
    }
    var parts = new TreeMap<String, String>();
    for (String name : declared.isEmpty() ? WHOLE : declared.keySet()) {
      String source = labels.contains(name) ? "labels." : "annotations.";
      parts.put(name, WHOLE.contains(name) ? name : source + name);
    }
    return parts;
  }

  static @Nullable JsonNode valueOf(String part, Alert alert) {
    String[] path = part.split("\\.", 2);
    JsonNodeFactory nodes = JsonNodeFactory.instance;
    JsonNode value =
        switch (path[0]) {
          case "labels" -> object(alert.labels());
          case "annotations" -> object(alert.annotations());
          case "startsAt" -> nodes.textNode(Instant.ofEpochMilli(alert.startsAt()).toString());
          case "fingerprint" -> nodes.textNode(alert.fingerprint());
          default -> nodes.textNode(alert.generatorUrl());
        };
    return path.length == 1 ? value : value.get(path[1]);
  }

  private static JsonNode object(Map<String, String> texts) {
    ObjectNode object = JsonNodeFactory.instance.objectNode();
    texts.forEach(object::put);
    return object;
  }
}
