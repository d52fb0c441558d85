package dev.forkline.runbook.file;

import java.util.regex.Pattern;
import org.snakeyaml.engine.v2.events.ScalarEvent;
import org.snakeyaml.engine.v2.exceptions.Mark;

/** Finds text that was left unquoted, and that YAML would quietly read as something else. */
final class YamlTraps {
  static final String QUOTE_IT = "Put the whole value in quotes.";

  /** {@code channel: #ops} and {@code text: see #42}, where the comment was surely not meant. */
  private static final Pattern LOST_VALUE = Pattern.compile(" +#[^\\s#].*");

  private static final Pattern LOST_NUMBER = Pattern.compile(" #\\d.*");

  /** {@code text: tell #ops}, in one of the places whose text is sent to a tool or a person. */
  private static final Pattern LOST_WORD = Pattern.compile(" #[^\\s#].*");

  private static final Pattern SENT =
      Pattern.compile("(?s).*/(args|approval/message|query|body|form)(/.*)?");

  /** The start of {@code {msg="disk: full"}}, which YAML cuts at the colon. */
  private static final Pattern MATCHER = Pattern.compile("[=~] ?[\"'`]");

  private static final Pattern ANCHOR = Pattern.compile("[\\p{L}\\p{N}_./-]+");

  private final TreeBuilder to;

  YamlTraps(TreeBuilder to) {
    this.to = to;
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
    if (scalar.isDQuoted() && scalar.getValue().contains("\b") && written(scalar).contains("\\b")) {
      to.slip(
          line,
          "in double quotes, YAML reads \\b as a backspace.",
          "Put the value in single quotes, which keep each backslash.");
    }
  }

  private static String written(ScalarEvent scalar) {
    Mark start = scalar.getStartMark().orElseThrow();
    int length = scalar.getEndMark().orElseThrow().getPointer() - start.getPointer();
    return new String(start.getBuffer(), start.getPointer(), length);
  }

  void checkComment(ScalarEvent plain, boolean isText, int line) {
    String rest = plain.getEndMark().map(YamlTraps::restOfLine).orElse("");
    if ((plain.getValue().isEmpty() ? LOST_VALUE : LOST_NUMBER).matcher(rest).matches()
        || (isText
            && LOST_WORD.matcher(rest).matches()
            && SENT.matcher(to.pointer().toString()).matches())) {
      to.slip(
          line,
          "YAML drops everything from # on, as a comment.",
          "Put the value in quotes, or a space after the #.");
    }
  }

  /** Only the start of the rest, since one line may hold a whole large document. */
  private static String restOfLine(Mark mark) {
    int[] buffer = mark.getBuffer();
    int end = mark.getPointer();
    while (end < buffer.length && (buffer[end] == ' ' || buffer[end] == '#')) {
      end++;
    }
    end = Math.min(buffer.length, end + 1);
    return new String(buffer, mark.getPointer(), end - mark.getPointer());
  }
}
