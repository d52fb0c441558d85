package dev.forkline.runbook;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.POJONode;
import com.fasterxml.jackson.databind.node.TextNode;
import dev.forkline.runbook.expression.AccessPath;
import dev.forkline.runbook.expression.Foresight;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Puts arguments of which some are yet to come to the tool that is to get them. */
final class OpenArgs {
  /** Marks a part that is not known. */
  static final JsonNode GAP = new POJONode("gap");

  static final Foresight.Gaps GAPS = new Foresight.Gaps(GAP, OpenArgs::textWithGaps);

  private static final JsonNode STAND_INS = Json.parse("[\"1\", 1, true, [], {}]").tree();

  private record TextWithGaps(List<String> known, List<String> untried) {}

  private OpenArgs() {}

  /** It has a gap between each two of these. {@code untried} has a stand-in for the output. */
  static JsonNode textWithGaps(List<String> known, List<String> untried) {
    return new POJONode(new TextWithGaps(known, untried));
  }

  /**
   * An objection that is no gap's fault: it is the same, word for word, whatever fills them, and
   * names no argument that has one. Or else it comes with the output's parts of texts, whatever
   * fills their gaps, and goes without those parts.
   */
  static Optional<String> objection(JsonNode args, Function<Json, @Nullable String> tool) {
    if (!args.isObject()) {
      return Optional.empty();
    }
    try {
      List<Optional<String>> heard =
          STAND_INS
              .valueStream()
              .map(standIn -> Json.of(filled(args, standIn, true), Limits.MAX_ARGS_BYTES))
              .map(whole -> Optional.ofNullable(tool.apply(whole)))
              .distinct()
              .toList();
      Json bare = Json.of(filled(args, STAND_INS.get(0), false), Limits.MAX_ARGS_BYTES);
      boolean isOfTexts = heard.stream().allMatch(Optional::isPresent) && tool.apply(bare) == null;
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

  private static boolean hasGap(JsonNode part) {
    return part.isPojo() || part.valueStream().anyMatch(OpenArgs::hasGap);
  }

  private static JsonNode filled(JsonNode part, JsonNode standIn, boolean withOutput) {
    if (part instanceof POJONode gap
        && gap.getPojo() instanceof TextWithGaps(var known, var untried)) {
      return TextNode.valueOf(String.join(standIn.asText(), withOutput ? known : untried));
    }
    if (!hasGap(part)) {
      return part;
    }
    if (part.isArray()) {
      return JsonNodeFactory.instance
          .arrayNode()
          .addAll(part.valueStream().map(item -> filled(item, standIn, withOutput)).toList());
    }
    ObjectNode object = JsonNodeFactory.instance.objectNode();
    part.forEachEntry((key, member) -> object.set(key, filled(member, standIn, withOutput)));
    return part.isObject() ? object : standIn;
  }
}
