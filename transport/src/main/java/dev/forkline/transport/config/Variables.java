package dev.forkline.transport.config;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.BigIntegerNode;
import com.fasterxml.jackson.databind.node.BooleanNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import java.math.BigInteger;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Puts the environment into a parsed config's values, for each <code>${env:NAME}</code>.
 *
 * @param mistakes gets a field's name, and what is wrong with it
 */
record Variables(Map<String, String> environment, BiConsumer<String, String> mistakes) {
  private static final Pattern USE = Pattern.compile("\\$\\{env:(?:([\\w.-]+)})?");

  /** As a shell, Kubernetes or a runbook spells one. */
  private static final Pattern OTHER_SPELLING =
      Pattern.compile("\\$\\{[\\w.:{ -]+}|\\$\\(\\w+\\)|^\\$[A-Z_]+(/|$)");

  private static final Pattern UNFILLED = Pattern.compile("\\$(\\{.+}|\\(.+\\)|[A-Z_][A-Z0-9_]*)");

  /** A variable has no type, so its field says whether 007 is a number or a name. */
  private static final class Filled extends TextNode {
    private static final long serialVersionUID = 1;

    Filled(String text) {
      super(text);
    }
  }

  /** A value as a field reads it that takes a whole number, true or false. */
  static JsonNode asLiteral(JsonNode value) {
    String text = value instanceof Filled ? value.asText().strip() : "";
    if (text.matches("[0-9]{1,20}")) {
      return BigIntegerNode.valueOf(new BigInteger(text));
    }
    return text.matches("true|false") ? BooleanNode.valueOf(Boolean.parseBoolean(text)) : value;
  }

  static boolean gave(JsonNode value) {
    return value instanceof Filled;
  }

  /** Taken as it stands, such a text would make a token that anyone can guess. */
  static boolean isMisspeltIn(JsonNode value) {
    return !gave(value) && OTHER_SPELLING.matcher(value.asText()).find();
  }

  /** Whether the whole text is a variable that some other program should have filled in. */
  static boolean isUnfilled(String text) {
    return UNFILLED.matcher(text).matches();
  }

  JsonNode putInto(JsonNode config) {
    return putInto(config, "");
  }

  private JsonNode putInto(JsonNode value, String field) {
    if (value.isObject()) {
      ObjectNode filled = JsonNodeFactory.instance.objectNode();
      String prefix = field.isEmpty() ? "" : field + ".";
      value.forEachEntry((name, part) -> filled.set(name, putInto(part, prefix + name)));
      return filled;
    } else if (value.isArray()) {
      ArrayNode filled = JsonNodeFactory.instance.arrayNode();
      value.forEach(item -> filled.add(putInto(item, field)));
      return filled;
    }
    Matcher uses = USE.matcher(value.asText());
    return uses.find()
        ? new Filled(uses.replaceAll(use -> Matcher.quoteReplacement(valueOf(use, field))))
        : value;
  }

  private String valueOf(MatchResult use, String field) {
    String name = use.group(1);
    String value = name == null ? null : environment.get(name);
    if (value == null) {
      mistakes.accept(
          field,
          name == null
              ? "must give a variable as ${env:NAME}, with nothing else between the braces"
              : "needs the environment variable %s, which is not set".formatted(name));
      return "";
    }
    return value;
  }
}
