package dev.forkline.runbook.model;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import com.google.common.base.Splitter;
import com.google.common.collect.Maps;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.expression.Expression;
import dev.forkline.runbook.expression.Template;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Arguments with blanks in them, each of which stands for whatever some expression gave. */
public final class ArgsPattern {
  /** A noncharacter, which Unicode keeps for such use. */
  private static final String BLANK = "\uFDD0";

  /** Stands for any arguments. */
  private static final JsonNode ANY = JsonNodeFactory.instance.objectNode().put(BLANK, BLANK);

  private ArgsPattern() {}

  /** The same arguments, with a blank in place of each of those expressions. */
  static Template of(Template args, Predicate<Expression> unknown) {
    return args instanceof Template.Value(var whole) && unknown.test(whole)
        ? new Template.Literal(ANY)
        : blanking(args, unknown);
  }

  /** The same pattern, with a blank for each value of that object, wherever it stands in a text. */
  static Json without(Json pattern, JsonNode values) {
    return Json.of(without(pattern.tree(), values));
  }

  private static JsonNode without(JsonNode part, JsonNode values) {
    switch (part) {
      case ObjectNode object ->
          object.properties().forEach(it -> it.setValue(without(it.getValue(), values)));
      case ArrayNode list ->
          IntStream.range(0, list.size()).forEach(i -> list.set(i, without(list.get(i), values)));
      case TextNode _ -> {
        String text = part.textValue();
        for (JsonNode value : values) {
          text = text.replace(value.asText(), BLANK);
        }
        return TextNode.valueOf(text);
      }
      default -> {}
    }
    return part;
  }

  /**
   * The patterns of one run, with a blank wherever those of another differ. That must be in the
   * same places of each, and leave enough to tell them apart: otherwise the lists may hold other
   * items.
   */
  static List<Json> common(List<Json> own, List<Json> other) {
    if (own.size() != other.size() || own.size() < 2) {
      return own;
    }
    var patterns = new LinkedHashSet<Json>();
    var places = new HashSet<List<String>>();
    for (int i = 0; i < own.size(); i++) {
      var blanks = new ArrayList<String>();
      patterns.add(Json.of(common(own.get(i).tree(), other.get(i).tree(), "", blanks)));
      places.add(blanks);
    }
    return patterns.size() == own.size() && places.size() == 1 ? List.copyOf(patterns) : own;
  }

  private static JsonNode common(JsonNode own, JsonNode other, String place, List<String> blanks) {
    if (own instanceof ObjectNode object) {
      for (var field : object.properties()) {
        String key = field.getKey();
        field.setValue(common(field.getValue(), other.path(key), place + "/" + key, blanks));
      }
    } else if (!own.equals(other)) {
      blanks.add(place);
      return TextNode.valueOf(BLANK);
    }
    return own;
  }

  private static Template blanking(Template template, Predicate<Expression> unknown) {
    return switch (template) {
      case Template.Literal _ -> template;
      case Template.Value(var expression) ->
          unknown.test(expression) ? new Template.Literal(TextNode.valueOf(BLANK)) : template;
      case Template.Text text -> blanking(text, unknown);
      case Template.Members(var members) ->
          new Template.Members(
              new LinkedHashMap<>(Maps.transformValues(members, it -> blanking(it, unknown))));
      case Template.Items(var items) ->
          new Template.Items(items.stream().map(it -> blanking(it, unknown)).toList());
    };
  }

  private static Template blanking(Template.Text text, Predicate<Expression> unknown) {
    var pieces = new ArrayList<>(List.of(text.pieces().getFirst()));
    var known = new ArrayList<Expression>();
    for (int i = 0; i < text.expressions().size(); i++) {
      String after = text.pieces().get(i + 1);
      if (unknown.test(text.expressions().get(i))) {
        pieces.add(pieces.removeLast() + BLANK + after);
      } else {
        known.add(text.expressions().get(i));
        pieces.add(after);
      }
    }
    return new Template.Text(pieces, known);
  }

  /** Whether the blanks can be filled in so that they give these arguments. */
  public static boolean matches(Json pattern, Json args) {
    return pattern.tree().equals(ANY) || matches(pattern.tree(), args.view());
  }

  private static boolean matches(JsonNode pattern, JsonNode value) {
    if (pattern.isTextual()) {
      String text = pattern.textValue();
      return text.equals(BLANK) || (value.isTextual() && matches(text, value.textValue()));
    }
    if (pattern.getNodeType() != value.getNodeType() || pattern.size() != value.size()) {
      return false;
    }
    if (pattern.isObject()) {
      return pattern
          .propertyStream()
          .allMatch(it -> matches(it.getValue(), value.path(it.getKey())));
    }
    return pattern.isArray()
        ? IntStream.range(0, pattern.size()).allMatch(i -> matches(pattern.get(i), value.get(i)))
        : Json.sameValue(pattern, value);
  }

  private static boolean matches(String pattern, String text) {
    List<String> parts = Splitter.on(BLANK).splitToList(pattern);
    if (parts.size() == 1 || !text.startsWith(parts.getFirst())) {
      return pattern.equals(text);
    }
    int from = parts.getFirst().length();
    for (String part : parts.subList(1, parts.size() - 1)) {
      int at = text.indexOf(part, from);
      if (at < 0) {
        return false;
      }
      from = at + part.length();
    }
    return text.substring(from).endsWith(parts.getLast());
  }
}
