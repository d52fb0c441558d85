package dev.forkline.runbook.route;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import dev.forkline.runbook.document.Field;
import dev.forkline.runbook.layout.Inputs;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** What a route puts into an input or a label. */
sealed interface RouteValue {
  /** Null if the alert lacks it. */
  @Nullable JsonNode in(AlertParts alert);

  static RouteValue read(Field field) {
    if (!field.node().isObject()) {
      field.expect(
          field.node().isTextual() && Part.FORM.matcher(field.node().asText()).matches(),
          "a part of the alert",
          "Name one, such as labels.service, annotations or startsAt. A route document writes a constant as {value: ...}.");
      return new Part(field.node().asText());
    }
    field.object(List.of("value"));
    Field value = field.required("value", "Write a constant as {value: ...}.");
    if (Inputs.holdsPlaceholder(value.node())) {
      value.reject("a ${{ }} in a constant is not filled in.", "Name a part, as labels.service.");
    }
    return new Constant(value.node());
  }

  /** The same for every alert. */
  record Constant(JsonNode value) implements RouteValue {
    @Override
    public JsonNode in(AlertParts alert) {
      return value;
    }
  }

  /** Such as {@code labels.service}. */
  record Part(String path) implements RouteValue {
    static final List<String> WHOLE =
        List.of("labels", "annotations", "startsAt", "fingerprint", "generatorURL");

    private static final Pattern FORM =
        Pattern.compile("(labels|annotations)\\..+|" + String.join("|", WHOLE));

    @Override
    public @Nullable JsonNode in(AlertParts alert) {
      String[] steps = path.split("\\.", 2);
      return switch (steps[0]) {
        case "labels" -> among(alert.labels(), steps);
        case "annotations" -> among(alert.annotations(), steps);
        case "startsAt" -> TextNode.valueOf(Instant.ofEpochMilli(alert.startsAt()).toString());
        case "fingerprint" -> TextNode.valueOf(alert.fingerprint());
        default -> TextNode.valueOf(alert.generatorUrl());
      };
    }

    private static @Nullable JsonNode among(Map<String, String> texts, String[] steps) {
      if (steps.length > 1) {
        return TextNode.valueOf(texts.get(steps[1]));
      }
      ObjectNode all = JsonNodeFactory.instance.objectNode();
      new TreeMap<>(texts).forEach(all::put);
      return all;
    }

    boolean isObject() {
      return path.equals("labels") || path.equals("annotations");
    }

    /** One label or annotation, whose text may spell a number or a boolean. */
    boolean isMember() {
      return path.contains(".");
    }

    boolean canFill(String type) {
      return type.equals("any")
          || type.equals(isObject() ? "object" : "string")
          || (isMember() && List.of("number", "integer", "boolean").contains(type));
    }
  }
}
