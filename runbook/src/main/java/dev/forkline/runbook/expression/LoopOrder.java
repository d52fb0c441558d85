package dev.forkline.runbook.expression;

import dev.cel.common.ast.CelExpr;
import dev.cel.common.ast.CelExpr.ExprKind.Kind;
import dev.cel.common.navigation.CelNavigableExpr;
import java.util.List;
import java.util.Map;

/** Sorts a loop over an object that its expression builds, which the library takes as written. */
final class LoopOrder {
  /** The call that {@link Linker} puts around what a loop ranges over. */
  static final String FUNCTION = "inLoopOrder";

  private LoopOrder() {}

  /** Objects from elsewhere are {@link SortedMembers} already. */
  static boolean mattersIn(CelExpr tree) {
    return CelNavigableExpr.fromExpr(tree)
        .allNodes()
        .map(node -> node.getKind())
        .toList()
        .containsAll(List.of(Kind.COMPREHENSION, Kind.MAP));
  }

  /** The id of that call, far above those of the parser. */
  static long callOf(long loop) {
    return loop + (1L << 32);
  }

  static Object of(Object range) {
    return range instanceof Map<?, ?> object && !(range instanceof SortedMembers)
        ? object.keySet().stream().sorted(LoopOrder::compare).toList()
        : range;
  }

  /** Numbers come first, by value, and then the rest by their text. */
  private static int compare(Object a, Object b) {
    if (Numbers.isNumber(a) != Numbers.isNumber(b)) {
      return Numbers.isNumber(a) ? -1 : 1;
    }
    return Numbers.isNumber(a) ? Numbers.compare(a, b) : text(a).compareTo(text(b));
  }

  private static String text(Object key) {
    return key instanceof Masked(String text) ? text : key.toString();
  }
}
