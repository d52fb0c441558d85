package dev.forkline.runbook.expression;

import dev.cel.common.CelAbstractSyntaxTree;
import dev.cel.common.ast.CelConstant;
import dev.cel.common.ast.CelExpr;
import dev.cel.common.ast.CelExpr.ExprKind.Kind;
import dev.cel.common.navigation.CelNavigableAst;
import dev.cel.common.navigation.CelNavigableExpr;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The divisions of an expression whose spelling shows that their author drops the remainder. */
final class WholeDivisions {
  /** Those that ask for an integer. */
  private static final Set<String> CUTTING = Set.of("int", "math.trunc", "_%_", "_[_]", "_[?_]");

  private final Set<Long> meant = new HashSet<>();
  private final Set<Long> byConstant = new HashSet<>();

  WholeDivisions(CelAbstractSyntaxTree hoisted) {
    CelNavigableAst.fromAst(hoisted)
        .getRoot()
        .allNodes()
        .filter(node -> calls(node.expr(), "_/_"))
        .forEach(this::note);
  }

  /** Whether it would be pointless with exact numbers, so that no comparison can misread it. */
  boolean isMeant(long division) {
    return meant.contains(division);
  }

  /** Whether it counts fixed units, so that {@code s / 60 == 2} asks which minute it is. */
  boolean isByConstant(long division) {
    return byConstant.contains(division);
  }

  private void note(CelNavigableExpr node) {
    CelExpr division = node.expr();
    if (isConstant(right(division))) {
      byConstant.add(node.id());
    }
    if (isPadded(left(division), right(division))
        || node.parent().filter(outer -> takesWhole(outer.expr(), division)).isPresent()) {
      meant.add(node.id());
    }
  }

  /** As in {@code n / k * k}, {@code (n - 1) / k + 1}, and the majority {@code n / 2 + 1}. */
  private static boolean takesWhole(CelExpr outer, CelExpr division) {
    if (!calls(outer, "_*_") && !calls(outer, "_+_")) {
      return CUTTING.contains(outer.callOrDefault().function());
    }
    CelExpr other = left(outer).id() == division.id() ? right(outer) : left(outer);
    return calls(outer, "_*_")
        ? same(other, right(division))
        : is(other, 1) && (is(right(division), 2) || takesOneOff(left(division)));
  }

  /** As in {@code (n + k - 1) / k} and {@code (n + 9) / 10}, which round up. */
  private static boolean isPadded(CelExpr dividend, CelExpr divisor) {
    return takesOneOff(dividend)
        ? addends(left(dividend)).anyMatch(addend -> same(addend, divisor))
        : addends(dividend).anyMatch(addend -> isOneBelow(addend, divisor));
  }

  private static boolean isOneBelow(CelExpr node, CelExpr above) {
    CelConstant constant = above.constantOrDefault();
    return (takesOneOff(node) && same(left(node), above))
        || (constant.getKind() == CelConstant.Kind.INT64_VALUE
            && is(node, constant.int64Value() - 1));
  }

  private static boolean takesOneOff(CelExpr node) {
    return calls(node, "_-_") && is(right(node), 1);
  }

  private static Stream<CelExpr> addends(CelExpr node) {
    return calls(node, "_+_") ? node.call().args().stream() : Stream.of();
  }

  private static boolean isConstant(CelExpr node) {
    return node.getKind() == Kind.CONSTANT
        || (node.getKind() == Kind.CALL
            && operands(node).stream().allMatch(WholeDivisions::isConstant));
  }

  private static boolean same(CelExpr a, CelExpr b) {
    return a.getKind() == b.getKind()
        && switch (a.getKind()) {
          case CONSTANT, IDENT -> a.exprKind().equals(b.exprKind());
          case SELECT ->
              a.select().field().equals(b.select().field())
                  && same(a.select().operand(), b.select().operand());
          case CALL -> calls(b, a.call().function()) && same(operands(a), operands(b));
          case LIST, MAP, STRUCT, COMPREHENSION, NOT_SET -> false;
        };
  }

  private static boolean same(List<CelExpr> a, List<CelExpr> b) {
    return a.size() == b.size()
        && IntStream.range(0, a.size()).allMatch(i -> same(a.get(i), b.get(i)));
  }

  private static List<CelExpr> operands(CelExpr node) {
    return Stream.concat(node.call().target().stream(), node.call().args().stream()).toList();
  }

  private static boolean is(CelExpr node, long integer) {
    return node.constantOrDefault().equals(CelConstant.ofValue(integer));
  }

  private static CelExpr left(CelExpr operation) {
    return operation.call().args().getFirst();
  }

  private static CelExpr right(CelExpr operation) {
    return operation.call().args().getLast();
  }

  private static boolean calls(CelExpr node, String function) {
    return node.callOrDefault().function().equals(function);
  }
}
