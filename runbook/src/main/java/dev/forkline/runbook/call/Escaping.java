package dev.forkline.runbook.call;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.runbook.Limits;
import dev.forkline.runbook.Names;
import dev.forkline.runbook.document.KeyOrder;
import dev.forkline.runbook.expression.AccessPath;
import dev.forkline.runbook.expression.Bindings;
import dev.forkline.runbook.expression.Dialect;
import dev.forkline.runbook.expression.Expression;
import dev.forkline.runbook.expression.Template;
import dev.forkline.runbook.expression.Variable;
import dev.forkline.runbook.json.JsonText;
import java.net.URLEncoder;
import java.util.List;
import java.util.Set;
import java.util.StringJoiner;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/**
 * Makes a value safe for the part of a request that it lands in, or refuses it.
 *
 * <p>A refusal is an IllegalArgumentException that never quotes the value, which may be a secret or
 * a guess.
 */
final class Escaping {
  /** Escaping these is not enough: proxies decode a path, some twice, before they resolve it. */
  private static final Pattern SEPARATOR =
      Pattern.compile("(?i)[/\\\\\\p{Cntrl}]|%(25)*+(2f|5c|2e)");

  /** Servlet containers drop what follows a semicolon, so {@code ..;x} climbs too. */
  private static final Pattern DOT_SEGMENT = Pattern.compile("(?i)/(\\.|%2e){1,2}(/|;|%3b|$)");

  private static final Pattern HEADER_VALUE = Pattern.compile("[\\t\\x20-\\x7e]*");

  private Escaping() {}

  static String path(Template.Text template, Set<String> slashedArgs, Bindings bindings) {
    var path = new StringBuilder(template.pieces().getFirst());
    for (int i = 0; i < template.expressions().size(); i++) {
      path.append(inPath(template.expressions().get(i), slashedArgs, bindings))
          .append(template.pieces().get(i + 1));
    }
    // Checked once the path is whole, since two harmless values can meet to make "..".
    if (DOT_SEGMENT.matcher(path).find()) {
      throw new IllegalArgumentException("the path would have a . or .. segment");
    }
    return path.toString();
  }

  private static String inPath(Expression expression, Set<String> slashedArgs, Bindings bindings) {
    JsonNode value = expression.evaluate(bindings);
    if (!value.isValueNode() || value.isNull()) {
      throw new IllegalArgumentException(
          expression + " is " + Expression.kindOf(value) + ", which cannot go in a path");
    }
    String text = bounded("the path", JsonText.plain(value), Limits.MAX_REQUEST_LINE_CHARS);
    if (readsOnly(expression, access -> access.variable() == Variable.SECRETS)) {
      // The secret part of a webhook's address, such as T0/B0/key, as it was handed out.
      if (!Names.PATH_TEXT.matcher(text).matches()) {
        throw new IllegalArgumentException(expression + " is not a part of a URL's path");
      }
      return text;
    }
    boolean slashed =
        readsOnly(
            expression,
            access ->
                access.variable() == Variable.ARGS
                    && access.member() != null
                    && slashedArgs.contains(access.member()));
    // A proxy may decode the slashes, so what lies between them must not climb either.
    for (String part : slashed ? text.split("/", -1) : new String[] {text}) {
      if (part.isEmpty()
          || SEPARATOR.matcher(part).find()
          || (slashed && DOT_SEGMENT.matcher("/" + part).find())) {
        throw new IllegalArgumentException(
            expression
                + (slashed
                    ? " has an empty, . or .. part, or a backslash or control character"
                    : " is empty, or has a slash or control character")
                + ", so it cannot go in a path");
      }
    }
    return percentEncoded(text);
  }

  private static boolean readsOnly(Expression expression, Predicate<AccessPath> allowed) {
    return !expression.accesses().isEmpty() && expression.accesses().stream().allMatch(allowed);
  }

  /** A null is left out, and a list repeats its name. */
  static String parameters(String field, JsonNode parameters, Dialect dialect) {
    if (!parameters.isObject()) {
      throw new IllegalArgumentException(
          "\"" + field + "\" must be an object, but is " + Expression.kindOf(parameters));
    }
    var pairs = new StringJoiner("&");
    for (var parameter : parameters.properties()) {
      Iterable<JsonNode> values =
          parameter.getValue().isArray() ? parameter.getValue() : List.of(parameter.getValue());
      for (JsonNode value : values) {
        if (!value.isNull()) {
          String text =
              value.isTextual()
                  ? value.textValue()
                  : KeyOrder.ofValue(value, dialect, Limits.MAX_ARGS_BYTES).toString();
          pairs.add(percentEncoded(parameter.getKey()) + "=" + percentEncoded(text));
        }
        if (pairs.length() > Limits.MAX_REQUEST_BODY_BYTES) {
          throw new IllegalArgumentException(
              "\"" + field + "\" passes the limit of " + Limits.MAX_REQUEST_BODY_BYTES + " bytes");
        }
      }
    }
    return pairs.toString();
  }

  static String header(String name, JsonNode value, int maxChars) {
    String text = bounded("the header " + name, JsonText.plain(value), maxChars);
    if (!HEADER_VALUE.matcher(text).matches()) {
      throw new IllegalArgumentException(
          "the header "
              + name
              + " would hold a line break, or another character that is not printable ASCII");
    }
    return text.strip();
  }

  static String bounded(String what, String text, int maxChars) {
    if (text.length() > maxChars) {
      throw new IllegalArgumentException(
          what + " would pass the limit of " + maxChars + " characters");
    }
    return text;
  }

  private static String percentEncoded(String text) {
    if (!UTF_8.newEncoder().canEncode(text)) {
      throw new IllegalArgumentException("a value holds half of a character");
    }
    return URLEncoder.encode(text, UTF_8).replace("+", "%20");
  }
}
