package dev.forkline.runbook.expression;

import dev.cel.common.CelAbstractSyntaxTree;
import dev.cel.common.ast.CelExpr.ExprKind.Kind;
import dev.cel.common.navigation.CelNavigableAst;
import dev.cel.common.navigation.CelNavigableExpr;
import dev.cel.common.types.SimpleType;
import dev.cel.parser.CelUnparserFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/**
 * Splits an expression into what it asks of earlier steps.
 *
 * <p>A question is a largest test that reads one step, such as {@code steps.a.hits > 100}, or else
 * a path. A count that never repeats is hard to guess, but its side of a threshold is not.
 */
public final class Questions {
  private final CelAbstractSyntaxTree ast;
  private final Hoisting hoisting;
  private final List<Expression> found = new ArrayList<>();

  private Questions(Expression expression) {
    ast = Language.check(expression.source());
    hoisting = new Hoisting(ast);
  }

  /** Each reads {@code steps}, and beside it at most {@code input}. */
  public static List<Expression> in(Expression expression) {
    if (expression.accesses().stream().noneMatch(it -> it.variable() == Variable.STEPS)) {
      return List.of();
    }
    var questions = new Questions(expression);
    questions.visit(CelNavigableAst.fromAst(questions.ast).getRoot(), false);
    return questions.found;
  }

  /** The whole output of one step. */
  public static Expression wholeOf(String step) {
    return partOf(step, List.of());
  }

  /** A part of it. */
  public static Expression partOf(String step, List<AccessPath.Hop> hops) {
    var output =
        new AccessPath(
            Variable.STEPS,
            List.of(new AccessPath.Hop(step, false, false)),
            AccessPath.Purpose.VALUE);
    return new Expression(output.then(hops, AccessPath.Purpose.VALUE));
  }

  private void visit(CelNavigableExpr node, boolean inLoop) {
    AccessPath path = hoisting.at(node.id());
    if (!inLoop && isTestOfOneStep(node)) {
      // Its text only names it. The library prints strings unescaped, so that may not parse again.
      var test =
          CelAbstractSyntaxTree.newCheckedAst(
              node.expr(), ast.getSource(), ast.getReferenceMap(), ast.getTypeMap());
      found.add(new Expression(CelUnparserFactory.newUnparser().unparse(test), new Hoisting(test)));
    } else if (path == null) {
      node.children()
          .forEach(child -> visit(child, inLoop || node.getKind() == Kind.COMPREHENSION));
    } else if (path.variable() == Variable.STEPS) {
      // The same text must be the same question.
      found.add(
          new Expression(
              path.purpose() == AccessPath.Purpose.SIZE
                  ? path.forPurpose(AccessPath.Purpose.VALUE)
                  : path));
    }
  }

  private boolean isTestOfOneStep(CelNavigableExpr node) {
    if (!ast.getType(node.id()).equals(Optional.of(SimpleType.BOOL))) {
      return false;
    }
    List<AccessPath> reads =
        node.allNodes()
            .map(each -> hoisting.at(each.id()))
            .filter(Objects::nonNull)
            .filter(each -> each.variable() != Variable.INPUT)
            .toList();
    return reads.stream()
            .allMatch(each -> each.variable() == Variable.STEPS && each.member() != null)
        && reads.stream().map(AccessPath::member).distinct().count() == 1;
  }
}
