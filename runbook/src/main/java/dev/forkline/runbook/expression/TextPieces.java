package dev.forkline.runbook.expression;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.google.common.base.Splitter;
import dev.cel.common.ast.CelConstant;
import dev.cel.common.ast.CelExpr;
import dev.cel.common.navigation.CelNavigableExpr;
import dev.forkline.runbook.json.TreePacker;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * The functions that cut texts up. They answer as the library's do, but those copy a text to four
 * bytes a character, and take several times their result to build it.
 */
final class TextPieces {
  private TextPieces() {}

  static String charAt(Object[] operands) {
    checkTypes("charAt", operands, 1);
    String text = (String) operands[0];
    int place = narrow("charAt failure: Index", operands[1]);
    if (place < 0 || place > size(text)) {
      throw new ExpressionException("charAt failure: Index out of range: " + place);
    }
    int at = text.offsetByCodePoints(0, place);
    return at == text.length() ? "" : Character.toString(text.codePointAt(at));
  }

  static String substring(Object[] operands) {
    checkTypes("substring", operands, 1);
    String text = (String) operands[0];
    long from = (Long) operands[1];
    long to = operands.length > 2 ? (Long) operands[2] : size(text);
    if (operands.length == 2) {
      from = narrow("substring failure: Index", from);
    }
    if (from < 0 || from > to || to > size(text)) {
      String range = "[" + from + ", " + to + ")";
      throw new ExpressionException(
          from == (int) from && to == (int) to
              ? "substring failure: Range " + range + " out of bounds"
              : "substring failure: Indices must not exceed the int32 range: " + range);
    }
    Budget.CURRENT.get().foresee(to - from);
    int start = text.offsetByCodePoints(0, (int) from);
    return text.substring(start, text.offsetByCodePoints(start, (int) (to - from)));
  }

  static String replace(Object[] operands) {
    checkTypes("replace", operands, 3);
    String text = (String) operands[0];
    String old = (String) operands[1];
    String fresh = (String) operands[2];
    int most = operands.length > 3 ? narrow("replace failure: Index", operands[3]) : -1;
    long length = text.length() + places(text, old, most).count() * (fresh.length() - old.length());
    Budget.CURRENT.get().foreseeText(length);
    var result = new StringBuilder((int) length);
    int copied = 0;
    for (var found = places(text, old, most).iterator(); found.hasNext(); ) {
      int at = found.nextInt();
      result.append(text, copied, at).append(fresh);
      copied = at + old.length();
    }
    return result.append(text, copied, text.length()).toString();
  }

  /** A negative {@code most} is no limit. */
  private static IntStream places(String text, String part, int most) {
    int step = Math.max(1, part.length());
    return IntStream.iterate(find(text, part, 0), at -> at >= 0, at -> find(text, part, at + step))
        .limit(most < 0 ? Integer.MAX_VALUE : most);
  }

  private static int find(String text, String part, int from) {
    int at = from > text.length() ? -1 : text.indexOf(part, from);
    while (at >= 0 && (splitsPair(text, at) || splitsPair(text, at + part.length()))) {
      at = text.indexOf(part, at + 1);
    }
    return at;
  }

  private static boolean splitsPair(String text, int at) {
    return at > 0
        && at < text.length()
        && Character.isSurrogatePair(text.charAt(at - 1), text.charAt(at));
  }

  /** The library takes a negative limit for the text's length, which can be a part too few. */
  static Object splitFully(Object[] operands) {
    checkTypes("split", operands, 2);
    boolean limited = narrow("split failure: Limit", operands[2]) >= 0;
    return split(limited ? operands : Arrays.copyOf(operands, 2));
  }

  /** Whether it has a {@code split} whose limit may be negative. */
  static boolean maySplitFully(CelExpr tree) {
    return CelNavigableExpr.fromExpr(tree)
        .allNodes()
        .map(node -> node.expr().callOrDefault())
        .filter(call -> call.function().equals("split") && call.args().size() == 2)
        .map(call -> call.args().getLast().constantOrDefault())
        .anyMatch(
            limit -> limit.getKind() != CelConstant.Kind.INT64_VALUE || limit.int64Value() < 0);
  }

  static Object split(Object[] operands) {
    checkTypes("split", operands, 2);
    String text = (String) operands[0];
    int asked =
        operands.length > 2 ? narrow("split failure: Limit", operands[2]) : Integer.MAX_VALUE;
    return Values.toCel(
        TreePacker.list(pieces -> split(text, (String) operands[1], asked, pieces)));
  }

  private static void split(String text, String separator, int asked, ArrayNode pieces) {
    int most = asked < 0 ? text.length() : asked;
    if (asked == 1) {
      pieces.add(text);
    } else if (separator.isEmpty()) {
      int at = 0;
      while (at < text.length() && pieces.size() < most) {
        int end = pieces.size() == most - 1 ? text.length() : text.offsetByCodePoints(at, 1);
        pieces.add(text.substring(at, end));
        at = end;
      }
    } else if (asked != 0) {
      Splitter.on(separator).limit(most).split(text).forEach(pieces::add);
    }
  }

  private static int size(String text) {
    return text.codePointCount(0, text.length());
  }

  /** So many texts come first, and then only integers. */
  private static void checkTypes(String function, Object[] operands, int texts) {
    for (int i = 0; i < operands.length; i++) {
      if (!(i < texts ? operands[i] instanceof String : operands[i] instanceof Long)) {
        throw Functions.misfit(function);
      }
    }
  }

  private static int narrow(String what, Object number) {
    long wide = (Long) number;
    if (wide != (int) wide) {
      throw new ExpressionException(what + " must not exceed the int32 range: " + wide);
    }
    return (int) wide;
  }
}
