package dev.forkline.runbook.route;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.Limits;
import dev.forkline.runbook.Wording;
import dev.forkline.runbook.document.Field;
import dev.forkline.runbook.layout.DeclaredInput;
import dev.forkline.runbook.model.Runbook;
import dev.forkline.runbook.route.RouteValue.Constant;
import dev.forkline.runbook.route.RouteValue.Part;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/** How a route fills its runbook's inputs. */
public final class RouteInput {
  private final boolean byName;
  private final Map<String, RouteValue> mapping = new TreeMap<>();

  RouteInput(Field input) {
    byName = !input.present();
    input.members().forEach((name, value) -> mapping.put(name, RouteValue.read(value)));
  }

  /**
   * Only a label that the alert lacks leaves an input to its default.
   *
   * @throws IllegalArgumentException if it is too large
   */
  public Json of(AlertParts alert, Runbook started) {
    SortedMap<String, DeclaredInput> declared = started.inputs().declared();
    ObjectNode input = JsonNodeFactory.instance.objectNode();
    values(started, alert.labels().keySet())
        .forEach(
            (name, source) -> {
              JsonNode value = source.in(alert);
              DeclaredInput wanted = declared.get(name);
              if (value != null) {
                boolean spelt = source instanceof Part part && part.isMember();
                input.set(
                    name, spelt && wanted != null ? wanted.fromText(value.textValue()) : value);
              }
            });
    return Json.inOrder(input, Limits.MAX_INPUT_BYTES);
  }

  /** Whether the input needs nothing that an alert gets only when it fires. */
  public boolean isKnownWhilePending(Runbook started) {
    return values(started, Set.of()).values().stream()
        .allMatch(value -> !(value instanceof Part part) || part.isObject() || part.isMember());
  }

  /** Rejects what no alert could start the runbook with. */
  void checkFit(Field field, Runbook started) {
    SortedMap<String, DeclaredInput> declared = started.inputs().declared();
    Map<String, RouteValue> values = values(started, Set.of());
    for (String name : values.keySet()) {
      if (!declared.isEmpty() && !declared.containsKey(name)) {
        field
            .get(name)
            .reject(
                "%s has no input %s.".formatted(started, Wording.quote(name)),
                started.inputs().fixFor(name));
      }
    }
    declared.forEach(
        (name, input) -> {
          String what = "input %s of %s".formatted(Wording.quote(name), started);
          switch (values.get(name)) {
            case null -> {
              if (input.required()) {
                field
                    .get(name)
                    .reject(
                        "%s requires the input %s.".formatted(started, Wording.quote(name)),
                        "Map it, or give it a default.");
              }
            }
            case Constant(var value) -> {
              String unmet = started.inputs().unmetBy(name, value);
              field
                  .get(name)
                  .get("value")
                  .expect(unmet == null, unmet + " for " + what, "Change one or the other.");
            }
            case Part part -> {
              // By name, an optional input is filled only if an alert happens to have that label.
              if ((!byName || input.required() || !part.isMember())
                  && !part.canFill(input.type())) {
                field
                    .get(name)
                    .reject(
                        "%s is of type %s, which %s cannot fill."
                            .formatted(what, input.type(), part.path()),
                        "Change one or the other.");
              }
            }
          }
        });
  }

  /**
   * Without a mapping, the inputs that a runbook declares are filled by their names. One that
   * declares none gets it all.
   */
  private Map<String, RouteValue> values(Runbook started, Set<String> labels) {
    if (!byName) {
      return mapping;
    }
    var parts = new TreeMap<String, RouteValue>();
    for (String name : started.inputNames().isEmpty() ? Part.WHOLE : started.inputNames()) {
      String source = labels.contains(name) ? "labels." : "annotations.";
      parts.put(name, new Part(Part.WHOLE.contains(name) ? name : source + name));
    }
    return parts;
  }
}
