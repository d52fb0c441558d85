package dev.forkline.runbook.layout;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.google.common.primitives.Bytes;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.Limits;
import dev.forkline.runbook.document.Field;
import dev.forkline.runbook.expression.Placeholders;
import dev.forkline.runbook.json.JsonText;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Tells from a text's punctuation about how much heap its tree will take, before that is built. It
 * leaves out the strings, which take no more than the text does.
 */
public final class TreeCost {
  private static final int OBJECT_BYTES = 140;
  private static final int LIST_BYTES = 60;
  private static final int MEMBER_BYTES = 60;
  private static final int VALUE_BYTES = 24;

  /** A compiled expression, and each of its operators, dots, commas and brackets. */
  private static final int EXPRESSION_BYTES = 600;

  private static final int OPERATOR_BYTES = 500;

  /** The formulas of one step or block, in a runbook that has blocks. */
  private static final int WRITTEN_OUT_BYTES = 4_000;

  /** Each step may have these, whose expressions need no placeholder around them. */
  private static final Set<String> BARE_EXPRESSIONS = Set.of("if", "while", "for_each", "until");

  /** A definition's reader keeps each value's line too, and then compiles it. */
  private static final int TREES_OF_A_DEFINITION = 3;

  /** That reader stops at a document's limit, however long the text is. */
  private static final long MOST_OF_A_DEFINITION = 120L * Limits.MAX_DOCUMENT_BYTES;

  private static final Pattern JSON_START = Pattern.compile("\\s*+\\{\\s*+\"");

  private TreeCost() {}

  public static long ofJson(byte[] text) {
    return of(text, true);
  }

  /** In YAML, only a parser can tell what is a string, so all of it counts. */
  public static long ofDefinition(byte[] text) {
    String start = new String(text, 0, Math.min(text.length, 64), ISO_8859_1);
    long tree = of(text, JSON_START.matcher(start).lookingAt());
    return Math.min(TREES_OF_A_DEFINITION * tree, MOST_OF_A_DEFINITION);
  }

  /** For many definitions in one JSON text. */
  public static long ofDefinitions(byte[] text) {
    return TREES_OF_A_DEFINITION * ofJson(text);
  }

  /** What a definition takes once it is compiled, with its strings and its expressions. */
  public static long ofCompiled(Json source) {
    JsonNode runbook = mayHaveBlocks(source) ? source.tree() : MissingNode.getInstance();
    // One that is past a limit is refused before it is written out.
    return WrittenOutSize.hasBlocks(runbook)
            && WrittenSteps.fitsLimits(
                runbook, Field.root(runbook, "", new ArrayList<>()).get("steps"))
        ? WrittenOutSize.of(runbook, part -> WRITTEN_OUT_BYTES + ofText(Json.inOrder(part)))
        : ofText(source);
  }

  private static boolean mayHaveBlocks(Json source) {
    return Stream.of("\"include\":", "\"repeat\":")
        .anyMatch(key -> Bytes.indexOf(source.bytes(), key.getBytes(ISO_8859_1)) >= 0);
  }

  private static long ofText(Json source) {
    long bytes = source.size() + ofJson(source.bytes());
    try (JsonParser parser = JsonText.parser(source.bytes())) {
      for (JsonToken token = parser.nextToken(); token != null; token = parser.nextToken()) {
        if (token == JsonToken.VALUE_STRING) {
          boolean bare = BARE_EXPRESSIONS.contains(String.valueOf(parser.currentName()));
          bytes += bare ? ofExpression(parser.getText()) : ofPlaceholders(parser.getText());
        }
      }
    } catch (IOException _) {
      // Whoever compiles it will say what is wrong.
    }
    return bytes;
  }

  private static long ofPlaceholders(String text) {
    return Placeholders.sourcesIn(text).stream().mapToLong(TreeCost::ofExpression).sum();
  }

  private static long ofExpression(String source) {
    long operators = source.chars().filter(c -> "+-*/%<>=!&|?:.,([{".indexOf(c) >= 0).count();
    return EXPRESSION_BYTES + OPERATOR_BYTES * operators;
  }

  private static long of(byte[] text, boolean json) {
    long bytes = 0;
    for (int at = 0; at < text.length; at++) {
      switch (text[at]) {
        case '{' -> bytes += OBJECT_BYTES;
        case '[' -> bytes += LIST_BYTES;
        case ':' -> bytes += MEMBER_BYTES;
        case ',' -> bytes += VALUE_BYTES;
        case '\n' -> bytes += json ? 0 : VALUE_BYTES;
        case '"' -> at = json ? endOfString(text, at) : at;
        default -> {}
      }
    }
    return bytes;
  }

  private static int endOfString(byte[] text, int start) {
    int at = start + 1;
    while (at < text.length && text[at] != '"') {
      at += text[at] == '\\' ? 2 : 1;
    }
    return at;
  }
}
