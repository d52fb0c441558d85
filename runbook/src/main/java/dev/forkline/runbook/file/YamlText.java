package dev.forkline.runbook.file;

import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.document.Includes;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.snakeyaml.engine.v2.api.DumpSettings;
import org.snakeyaml.engine.v2.api.lowlevel.Present;
import org.snakeyaml.engine.v2.api.lowlevel.Serialize;
import org.snakeyaml.engine.v2.common.FlowStyle;
import org.snakeyaml.engine.v2.common.ScalarStyle;
import org.snakeyaml.engine.v2.nodes.MappingNode;
import org.snakeyaml.engine.v2.nodes.Node;
import org.snakeyaml.engine.v2.nodes.NodeTuple;
import org.snakeyaml.engine.v2.nodes.ScalarNode;
import org.snakeyaml.engine.v2.nodes.SequenceNode;
import org.snakeyaml.engine.v2.nodes.Tag;

/** Writes a stored definition as a person would. Its comments and its own order were not kept. */
public final class YamlText {
  /** Fields that are not named here follow these, but come before {@link #LAST}. */
  private static final List<String> FIRST =
      List.of(
          "kind",
          "name",
          "id",
          "type",
          "description",
          "matchers",
          "match",
          "runbook",
          "inputs",
          "if",
          "include",
          "repeat",
          "while",
          "message",
          "tool",
          "for_each",
          "args");

  private static final List<String> LAST =
      List.of("steps", "output", "on_failure", "on_doubt", "on_end", Includes.FIELD);

  /** The fields that hold more of the definition. In any other, the order may be the author's. */
  private static final Set<String> STRUCTURE =
      Set.of(
          "steps",
          "together",
          "undo",
          "hint",
          "approval",
          "notify",
          "on_failure",
          "on_doubt",
          "on_end");

  /** Texts that no dialect of YAML takes for anything else. */
  private static final Pattern PLAIN =
      Pattern.compile("(?!(?i:true|false|null|yes|no|on|off|y|n)$|.*\\\\b)[A-Za-z$/_][ -~]*");

  static final Pattern ESCAPE = Pattern.compile("\\\\.");

  private static final DumpSettings SETTINGS =
      DumpSettings.builder()
          .setSplitLines(false)
          .setIndicatorIndent(2)
          .setIndentWithIndicator(true)
          .build();

  private YamlText() {}

  public static String of(Json definition) {
    String yaml =
        new Present(SETTINGS)
            .emitToString(
                new Serialize(SETTINGS).serializeOne(node(definition.tree(), true)).iterator());
    // The reader takes \b for a slip in a regular expression. No plain text holds one.
    return ESCAPE.matcher(yaml).replaceAll(it -> it.group().equals("\\b") ? "\\\\x08" : "$0");
  }

  private static Node node(JsonNode value, boolean reordered) {
    if (value.isObject()) {
      List<NodeTuple> fields =
          value
              .propertyStream()
              .sorted(Comparator.comparingInt(field -> reordered ? rank(field.getKey()) : 0))
              .map(
                  field ->
                      new NodeTuple(
                          text(field.getKey()),
                          node(field.getValue(), reordered && STRUCTURE.contains(field.getKey()))))
              .toList();
      return new MappingNode(Tag.MAP, fields, FlowStyle.BLOCK);
    }
    if (value.isArray()) {
      return new SequenceNode(
          Tag.SEQ,
          value.valueStream().map(item -> node(item, reordered)).toList(),
          FlowStyle.BLOCK);
    }
    if (value.isTextual()) {
      return text(value.textValue());
    }
    String spelt = Json.inOrder(value).toString();
    return new ScalarNode(
        SETTINGS.getSchema().getScalarResolver().resolve(spelt, true), spelt, ScalarStyle.PLAIN);
  }

  /** The library adds quotes where the syntax needs them. */
  private static Node text(String text) {
    return new ScalarNode(
        Tag.STR,
        text,
        PLAIN.matcher(text).matches() ? ScalarStyle.PLAIN : ScalarStyle.DOUBLE_QUOTED);
  }

  private static int rank(String field) {
    return FIRST.contains(field) ? FIRST.indexOf(field) - FIRST.size() : LAST.indexOf(field) + 1;
  }
}
