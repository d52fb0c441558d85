package dev.forkline.runbook.file;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import com.google.common.collect.Sets;
import dev.forkline.runbook.Limits;
import dev.forkline.runbook.expression.ExpressionException;
import dev.forkline.runbook.expression.Placeholders;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.snakeyaml.engine.v2.api.LoadSettings;
import org.snakeyaml.engine.v2.api.lowlevel.Parse;
import org.snakeyaml.engine.v2.events.AliasEvent;
import org.snakeyaml.engine.v2.events.CollectionEndEvent;
import org.snakeyaml.engine.v2.events.CollectionStartEvent;
import org.snakeyaml.engine.v2.events.DocumentStartEvent;
import org.snakeyaml.engine.v2.events.Event;
import org.snakeyaml.engine.v2.events.MappingStartEvent;
import org.snakeyaml.engine.v2.events.NodeEvent;
import org.snakeyaml.engine.v2.events.ScalarEvent;
import org.snakeyaml.engine.v2.exceptions.Mark;
import org.snakeyaml.engine.v2.exceptions.MarkedYamlEngineException;
import org.snakeyaml.engine.v2.exceptions.ReaderException;
import org.snakeyaml.engine.v2.exceptions.YamlEngineException;

/** Reads YAML documents. It works from the parser's events, to see each word as it was written. */
final class YamlSyntax {
  private static final String STRING_TAG = "tag:yaml.org,2002:str";
  private static final String MERGE_KEY = "<<";

  private final String text;
  private final List<String> lines;
  private final TreeBuilder to;
  private final YamlTraps traps;
  private final Map<String, TreeBuilder.Sized> anchors = new HashMap<>();
  private final Deque<NodeEvent> open = new ArrayDeque<>();

  /** The open objects that have a merge key. In quotes, it is a key like any other. */
  private final Set<NodeEvent> merging = Sets.newIdentityHashSet();

  private YamlSyntax(String text, TreeBuilder to, boolean allFreeText) {
    this.text = text;
    this.lines = text.lines().toList();
    this.to = to;
    traps = new YamlTraps(to, allFreeText);
  }

  /** {@code allFreeText} is for a value that has no fields of its own, such as an input. */
  static void read(String text, TreeBuilder to, boolean allFreeText) {
    new YamlSyntax(text, to, allFreeText).read();
  }

  private void read() {
    // With a smaller buffer, the parser copies a long value again for each block that it reads.
    LoadSettings settings =
        LoadSettings.builder()
            .setCodePointLimit(Limits.MAX_FILE_BYTES)
            .setBufferSize(text.length() + 1)
            .build();
    try {
      new Parse(settings).parseString(text).forEach(this::on);
    } catch (MarkedYamlEngineException e) {
      throw unreadable(e);
    } catch (ReaderException e) {
      int at = Math.max(0, text.indexOf(e.getCodePoint()));
      throw new UnreadableException(
          (int) text.substring(0, at + 1).lines().count(),
          "the file holds the control character U+%04X.".formatted(e.getCodePoint()),
          "Remove it, and save the file as plain UTF-8 text.");
    } catch (NumberFormatException e) {
      throw new UnreadableException(
          1,
          "not valid YAML: an escape in double quotes is no character's code.",
          "Use single quotes.");
    } catch (YamlEngineException e) {
      throw new UnreadableException(1, "not valid YAML: " + e.getMessage() + ".", "");
    }
  }

  private void on(Event event) {
    int line = event.getStartMark().map(YamlSyntax::line).orElse(1);
    switch (event) {
      case DocumentStartEvent _ -> anchors.clear();
      case CollectionStartEvent start -> {
        requireValue(line);
        start.getTag().ifPresent(tag -> refuseTag(tag, line));
        open.push(start);
        to.start(start instanceof MappingStartEvent, line);
      }
      case CollectionEndEvent _ -> {
        TreeBuilder.Sized done = to.end();
        if (merging.remove(open.peek())) {
          merge((ObjectNode) done.node(), line);
        }
        remember(open.pop(), done);
      }
      case ScalarEvent key when to.expectsKey() -> {
        to.key(key.getValue(), line);
        if (open.peek() instanceof MappingStartEvent object && object.isFlow()) {
          traps.checkKeyInBraces(key, line);
        }
        if (key.isPlain()) {
          YamlScalars.checkTyping(key.getValue(), line, to);
          if (key.getValue().equals(MERGE_KEY)) {
            merging.add(open.getFirst());
          }
        }
      }
      case ScalarEvent scalar -> remember(scalar, to.scalar(value(scalar, line), line));
      case AliasEvent alias -> {
        requireValue(line);
        TreeBuilder.Sized value = anchors.get(alias.getAlias().getValue());
        if (value == null) {
          throw new UnreadableException(
              line,
              "*" + alias.getAlias() + " is an alias, but no finished anchor above has that name.",
              "Define the anchor first, or put the value in quotes.");
        }
        to.add(value, line);
      }
      default -> {}
    }
  }

  private void requireValue(int line) {
    if (to.expectsKey()) {
      throw new UnreadableException(
          line,
          "a key must be plain text.",
          "An expression is written \"${{ ... }}\", with the $ and the quotes.");
    }
  }

  private void remember(NodeEvent event, TreeBuilder.Sized value) {
    event.getAnchor().ifPresent(anchor -> anchors.put(anchor.getValue(), value));
  }

  private JsonNode value(ScalarEvent scalar, int line) {
    scalar.getTag().filter(tag -> !tag.equals(STRING_TAG)).ifPresent(tag -> refuseTag(tag, line));
    if (open.peek() instanceof MappingStartEvent object && object.isFlow()) {
      traps.checkValueInBraces(scalar, line);
    } else if (open.peek() instanceof CollectionStartEvent list && list.isFlow()) {
      traps.checkItemInBrackets(scalar, line);
    }
    scalar.getAnchor().ifPresent(anchor -> traps.checkAnchor(anchor.getValue(), line));
    traps.checkEscapes(scalar, line);
    traps.checkFolds(scalar, line);
    if (scalar.isFolded() || scalar.isLiteral()) {
      traps.checkBlock(scalar, line);
      return TextNode.valueOf(block(scalar.getValue()));
    }
    if (!scalar.isPlain() || scalar.getTag().isPresent()) {
      return TextNode.valueOf(scalar.getValue());
    }
    JsonNode value = YamlScalars.plain(scalar.getValue(), line, to);
    traps.checkComment(scalar, value.isTextual(), line);
    return value;
  }

  /** A block ends in a line break, which would turn a lone placeholder's value into text. */
  private static String block(String text) {
    try {
      return Placeholders.in(text.strip()).isOneValue() ? text.strip() : text;
    } catch (ExpressionException unclosed) {
      return text; // Whoever reads its expressions reports that.
    }
  }

  private void refuseTag(String tag, int line) {
    to.slip(
        line,
        "YAML reads "
            + tag.replace("tag:yaml.org,2002:", "!!")
            + " as a tag, and would drop it from the value.",
        YamlTraps.QUOTE_IT);
  }

  /** Fills in an object from those under its {@code <<} key. Its own keys win. */
  private static void merge(ObjectNode object, int line) {
    JsonNode merged = object.remove(MERGE_KEY);
    Iterable<JsonNode> sources = merged.isArray() ? merged : List.of(merged);
    for (JsonNode source : sources) {
      if (!source.isObject()) {
        throw new UnreadableException(
            line,
            "<< merges objects, but is given something else.",
            "Give it an alias of an object.");
      }
      source.properties().forEach(member -> object.putIfAbsent(member.getKey(), member.getValue()));
    }
  }

  private UnreadableException unreadable(MarkedYamlEngineException e) {
    boolean unclosed =
        String.valueOf(e.getProblem())
            .matches(".*(end of stream|document separator|expected ':').*");
    int line =
        (unclosed ? e.getContextMark().or(e::getProblemMark) : e.getProblemMark())
            .map(YamlSyntax::line)
            .orElse(1);
    String written = line <= lines.size() ? lines.get(line - 1) : "";
    String before = line > 1 && line - 1 <= lines.size() ? lines.get(line - 2) : "";
    String context =
        e.getContext() == null || e.getContext().isEmpty() ? "" : e.getContext() + ", ";
    return new UnreadableException(
        line, "not valid YAML: " + context + e.getProblem() + ".", fix(written, before));
  }

  /** A key with no space after its colon is noticed only on the next line. */
  private static String fix(String line, String before) {
    if (line.startsWith("```")) {
      return "Remove the Markdown fence.";
    } else if (line.matches(" *+\t.*")) {
      return "Indent with spaces, not tabs.";
    } else if (line.matches(".*[‘’“”„].*")) {
      return "Change the curly quotes to straight ones.";
    } else if ((before + line).contains("\u00a0")) {
      return "Change the non-breaking spaces to plain ones.";
    } else if (line.contains("${{")
        || line.contains(" ? ")
        || line.matches(".*: +(!|\\{[^:]*=).*")) {
      return "Put the whole value in quotes, and use the other kind of quote inside it.";
    }
    return "Check this line's indentation, and put quotes around a value that holds a colon or starts with a symbol.";
  }

  private static int line(Mark mark) {
    return mark.getLine() + 1;
  }
}
