package dev.forkline.runbook.file;

import dev.forkline.runbook.Limits;
import dev.forkline.runbook.expression.Lexemes;
import dev.forkline.runbook.expression.Placeholders;
import dev.forkline.runbook.expression.Vocabulary;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.snakeyaml.engine.v2.events.ScalarEvent;
import org.snakeyaml.engine.v2.exceptions.Mark;

/** Finds text that was left unquoted, and that YAML would quietly read as something else. */
final class YamlTraps {
  static final String QUOTE_IT = "Put the whole value in quotes.";

  /** {@code channel: #ops} and {@code text: see #42}, where the comment was surely not meant. */
  private static final Pattern LOST_VALUE = Pattern.compile("(?s)[ \\t]+#[^\\s#].*");

  private static final Pattern LOST_NUMBER = Pattern.compile("(?s) #\\d.*");

  /** {@code key: ticket #${{ input.ticket }}}, wherever it stands, even on the next line. */
  private static final Pattern LOST_PLACEHOLDER =
      Pattern.compile("(?s)([ \\t]+#+ ?|[ \\t]*\\r?\\n[ \\t]+#)\\$\\{\\{.*");

  /** {@code text: tell #ops}, which counts in {@link #FREE_TEXT}. */
  private static final Pattern LOST_WORD = Pattern.compile("(?s)[ \\t]#+[^\\s#].*");

  /** The places whose value may be any text. An anchor under {@code x-} may be used in any. */
  private static final Pattern FREE_TEXT =
      Pattern.compile(
          "(?s).*/(args|message|reason|idempotency_key|for_each|output|default|enum|query|body|form"
              + "|headers|next|params|client_id|input|replies/.+|expect|x-[^/]*)(/.*)?");

  /** The start of {@code {msg="disk: full"}}, which YAML cuts at the colon. */
  private static final Pattern MATCHER = Pattern.compile("[=~] ?[\"'`]");

  private static final Pattern ANCHOR = Pattern.compile("[\\p{L}\\p{N}_./-]+");

  private final TreeBuilder to;
  private final boolean allFreeText;

  YamlTraps(TreeBuilder to, boolean allFreeText) {
    this.to = to;
    this.allFreeText = allFreeText;
  }

  /** {@code op: >} and {@code latency: >5}. */
  void checkBlock(ScalarEvent block, int line) {
    if (block.getValue().isEmpty() && !isDescription()) {
      to.slip(line, "YAML reads > or | as the start of a block, and this one is empty.", QUOTE_IT);
    }
  }

  /**
   * A {@code //} comment ends with its line, and only a {@code |} block keeps the ends of lines.
   */
  void checkFolds(ScalarEvent scalar, int line) {
    String text = scalar.getValue();
    if (scalar.isLiteral() || !text.contains("//") || isDescription()) {
      return;
    }
    List<String> lines = written(scalar).lines().map(YamlTraps::unescaped).toList();
    if (lines.size() > 1
        && Stream.concat(Stream.of(text), Placeholders.sourcesIn(text).stream())
            .anyMatch(source -> hasCommentAcross(source, lines))) {
      to.slip(
          line,
          "YAML joins these lines into one, so the // comment would hide the lines after it.",
          "Write the value as a | block, or remove the comment.");
    }
  }

  private static boolean hasCommentAcross(String source, List<String> lines) {
    return source.length() <= Limits.MAX_EXPRESSION_CHARS
        && Lexemes.of(source).comments().stream()
            .flatMap(comment -> Stream.of(unescaped(comment).split("//")))
            .map(words -> Pattern.compile("//\\p{javaWhitespace}*+" + Pattern.quote(words.strip())))
            .anyMatch(comment -> lines.stream().noneMatch(comment.asPredicate()))
        && Vocabulary.of(source).hasVariable();
  }

  /** Without the characters that YAML's quotes spell in another way. */
  private static String unescaped(String text) {
    return text.replaceAll("['\"\\\\]", "");
  }

  private boolean isDescription() {
    String place = to.pointer().toString();
    return place.endsWith("/description") && !isFreeText(place);
  }

  private boolean isFreeText(String place) {
    return allFreeText || FREE_TEXT.matcher(place).matches();
  }

  void checkKeyInBraces(ScalarEvent key, int line) {
    if (key.isPlain() && MATCHER.matcher(key.getValue()).find()) {
      refuseObject(line);
    }
  }

  /** {@code {app="cart"}}, {@code {limit:5}} and the second half of {@code {text: one, two}}. */
  void checkValueInBraces(ScalarEvent value, int line) {
    if (value.isPlain()
        && value.getValue().isEmpty()
        && value.getStartMark().filter(YamlTraps::followsColon).isEmpty()) {
      refuseObject(line);
    }
  }

  private void refuseObject(int line) {
    to.slip(
        line,
        "YAML reads { } as an object, and a part of this one is not a key and its value.",
        "If it is text, or a value holds a comma, put it in quotes, as in '{app=\"cart\"}'."
            + " Otherwise put a colon and a space after each key.");
  }

  private static boolean followsColon(Mark mark) {
    return mark.getPointer() > 0 && mark.getBuffer()[mark.getPointer() - 1] == ':';
  }

  /** {@code [max(a, b)]}. */
  void checkItemInBrackets(ScalarEvent item, int line) {
    String word = item.getValue();
    if (item.isPlain() && word.lastIndexOf('(') > word.lastIndexOf(')')) {
      to.slip(line, "YAML ends this item at the comma, inside its parentheses.", QUOTE_IT);
    }
  }

  /** {@code params: &limit=5}. */
  void checkAnchor(String name, int line) {
    if (!ANCHOR.matcher(name).matches()) {
      to.slip(line, "YAML reads &" + name + " as an anchor, and would drop it.", QUOTE_IT);
    }
  }

  /** {@code "\bword\b"}. */
  void checkEscapes(ScalarEvent scalar, int line) {
    if (scalar.isDQuoted()
        && scalar.getValue().contains("\b")
        && YamlText.ESCAPE
            .matcher(written(scalar))
            .results()
            .anyMatch(it -> it.group().equals("\\b"))) {
      to.slip(
          line,
          "in double quotes, YAML reads \\b as a backspace.",
          "Put the value in single quotes, which keep each backslash. In an expression, also write r'...'.");
    }
  }

  private static String written(ScalarEvent scalar) {
    Mark start = scalar.getStartMark().orElseThrow();
    int length = scalar.getEndMark().orElseThrow().getPointer() - start.getPointer();
    return new String(start.getBuffer(), start.getPointer(), length);
  }

  void checkComment(ScalarEvent plain, boolean isText, int line) {
    String rest = plain.getEndMark().map(YamlTraps::rest).orElse("");
    if ((plain.getValue().isEmpty() ? LOST_VALUE : LOST_NUMBER).matcher(rest).matches()
        || LOST_PLACEHOLDER.matcher(rest).matches()
        || (isText && LOST_WORD.matcher(rest).matches() && isFreeText(to.pointer().toString()))) {
      to.slip(
          line,
          "YAML drops everything from # on, as a comment.",
          "Put the value in quotes, or a space after the #.");
    }
  }

  /** Only the start of what follows, since one line may hold a whole large document. */
  private static String rest(Mark mark) {
    int[] buffer = mark.getBuffer();
    int end = mark.getPointer();
    while (end < buffer.length && " \t\r\n#".indexOf(buffer[end]) >= 0) {
      end++;
    }
    end = Math.min(buffer.length, end + Placeholders.OPEN.length());
    return new String(buffer, mark.getPointer(), end - mark.getPointer());
  }
}
