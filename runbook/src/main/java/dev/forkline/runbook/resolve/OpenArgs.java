package dev.forkline.runbook.resolve;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.POJONode;
import com.fasterxml.jackson.databind.node.TextNode;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.Limits;
import dev.forkline.runbook.expression.AccessPath;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Puts arguments of which some are yet to come to the tool that is to get them. */
final class OpenArgs {
  /** Marks a part that is not known. */
  static final JsonNode GAP = new POJONode("gap");

  /** In a text that an expression joins, only a slash is ever held against the output. */
  static final Foresight.Gaps GAPS =
      new Foresight.Gaps(
          GAP,
          known ->
              known.stream().anyMatch(it -> it.contains("/")) ? textWithGaps(known, null) : GAP);

  /** For an output that is {@link #withoutSlashes}, whose texts are only compared with. */
  static final Foresight.Gaps GAPS_OF_ALL_TEXTS =
      new Foresight.Gaps(GAP, known -> textWithGaps(known, null));

  private static final JsonFactory JSON = new JsonFactory();
  private static final JsonNode STAND_INS = Json.parse("[\"1\", 1, true, [], {}]").tree();

  private record TextWithGaps(List<String> known, @Nullable List<String> untried) {}

  private OpenArgs() {}

  /**
   * It has a gap between each two of these.
   *
   * @param untried has a stand-in for the output. Null if that is mixed with the runbook's own text
   */
  static JsonNode textWithGaps(List<String> known, @Nullable List<String> untried) {
    return new POJONode(new TextWithGaps(known, untried));
  }

  /** The same output, with no slash in any of its texts. */
  static Json withoutSlashes(Json output) {
    var bytes = new ByteArrayOutputStream(output.size());
    try (JsonParser from = JSON.createParser(output.bytes());
        JsonGenerator to = JSON.createGenerator(bytes)) {
      while (from.nextToken() != null) {
        if (from.hasToken(JsonToken.VALUE_STRING)) {
          to.writeString(from.getText().replace("/", ""));
        } else {
          to.copyCurrentEventExact(from);
        }
      }
    } catch (IOException e) {
      throw new IllegalArgumentException(e);
    }
    return Json.trusted(bytes.toByteArray());
  }

  /**
   * An objection that is no gap's fault: it is the same, word for word, whatever fills them, and
   * names no argument that has one. Or else it comes with the output's parts of texts, whatever
   * fills their gaps, and goes without those parts.
   *
   * @param slashless the same arguments, as they are for the output {@link #withoutSlashes}
   */
  static Optional<String> objection(
      JsonNode args, Supplier<JsonNode> slashless, Function<Json, @Nullable String> tool) {
    if (!args.isObject()) {
      return Optional.empty();
    }
    try {
      List<Optional<String>> heard =
          STAND_INS
              .valueStream()
              .map(standIn -> Json.of(filled(args, standIn), Limits.MAX_ARGS_BYTES))
              .map(whole -> Optional.ofNullable(tool.apply(whole)))
              .distinct()
              .toList();
      boolean isOfTexts =
          heard.stream().allMatch(Optional::isPresent)
              && tool.apply(
                      Json.of(
                          filled(untried(args, slashless.get()), STAND_INS.get(0)),
                          Limits.MAX_ARGS_BYTES))
                  == null;
      return heard
          .getFirst()
          .filter(why -> isOfTexts || (heard.size() == 1 && !namesAGap(why, args)));
    } catch (IllegalArgumentException tooLarge) {
      return Optional.empty();
    }
  }

  private static boolean namesAGap(String why, JsonNode args) {
    return args.propertyStream()
        .filter(it -> hasGap(it.getValue()))
        .anyMatch(
            it ->
                Pattern.compile("[.?'\"]" + Pattern.quote(it.getKey()) + "\\b")
                    .matcher(why)
                    .find());
  }

  /** Whether what a path reads of this value is, or holds, a gap. */
  static boolean reachesGap(AccessPath access, JsonNode value) {
    JsonNode part = value;
    for (AccessPath.Hop hop : access.hops()) {
      if (!part.isPojo()) {
        part = hop.isIndex() ? part.path(Integer.parseInt(hop.key())) : part.path(hop.key());
      }
    }
    return hasGap(part);
  }

  static boolean hasTextWithGaps(JsonNode part) {
    return (part instanceof POJONode gap && gap.getPojo() instanceof TextWithGaps)
        || part.valueStream().anyMatch(OpenArgs::hasTextWithGaps);
  }

  private static boolean hasGap(JsonNode part) {
    return part.isPojo() || part.valueStream().anyMatch(OpenArgs::hasGap);
  }

  /** With the output's part of each text that has gaps made harmless, where that can be done. */
  private static JsonNode untried(JsonNode part, JsonNode slashless) {
    if (part instanceof POJONode gap && gap.getPojo() instanceof TextWithGaps(_, var untried)) {
      if (untried != null) {
        return textWithGaps(untried, null);
      }
      return slashless.isPojo() && hasTextWithGaps(slashless) ? slashless : part;
    }
    if (part.isArray()) {
      var items = JsonNodeFactory.instance.arrayNode();
      part.forEach(item -> items.add(untried(item, slashless.path(items.size()))));
      return items;
    }
    ObjectNode object = JsonNodeFactory.instance.objectNode();
    part.forEachEntry((key, member) -> object.set(key, untried(member, slashless.path(key))));
    return part.isObject() ? object : part;
  }

  private static JsonNode filled(JsonNode part, JsonNode standIn) {
    if (part instanceof POJONode gap && gap.getPojo() instanceof TextWithGaps(var known, _)) {
      return TextNode.valueOf(String.join(standIn.asText(), known));
    }
    if (!hasGap(part)) {
      return part;
    }
    if (part.isArray()) {
      return JsonNodeFactory.instance
          .arrayNode()
          .addAll(part.valueStream().map(item -> filled(item, standIn)).toList());
    }
    ObjectNode object = JsonNodeFactory.instance.objectNode();
    part.forEachEntry((key, member) -> object.set(key, filled(member, standIn)));
    return part.isObject() ? object : standIn;
  }
}
