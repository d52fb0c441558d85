package dev.forkline.runbook.expression;

import static java.util.stream.Collectors.toCollection;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import dev.cel.common.ast.CelExpr;
import dev.cel.common.ast.CelExpr.ExprKind.Kind;
import dev.cel.common.navigation.CelNavigableExpr;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * In the original dialect no optional equals a constant. So a value that such comparisons decide is
 * known without the reply that it was made from.
 */
public final class BlindComparisons {
  private static final Set<String> COMPARISONS = Set.of("_==_", "_!=_", "@in");

  private BlindComparisons() {}

  /** What the original dialect gives for every reply, or null if that depends on the reply. */
  public static @Nullable JsonNode valueOf(Template template) {
    Set<Access> blind =
        template
            .accesses()
            .filter(BlindComparisons::givesOptional)
            .collect(toCollection(HashSet::new));
    template.expressions().stream().flatMap(BlindComparisons::seen).forEach(blind::remove);
    try {
      return blind.isEmpty() ? null : template.render(new NoReply(blind));
    } catch (ExpressionException e) {
      return null;
    }
  }

  /** CEL passes over an error in a part that the result does not depend on. */
  private record NoReply(Set<Access> blind) implements Bindings {
    @Override
    public JsonNode get(Variable variable) {
      throw new ExpressionException("it depends on the reply");
    }

    @Override
    public JsonNode follow(Access access) {
      return blind.contains(access) ? MissingNode.getInstance() : get(access.variable());
    }
  }

  /** What it reads in any other place than such a comparison. */
  private static Stream<Access> seen(Expression expression) {
    CelExpr tree = expression.tree();
    if (tree == null) {
      return expression.accesses().stream();
    }
    return CelNavigableExpr.fromExpr(tree)
        .allNodes()
        .filter(node -> slotOf(node.expr()) >= 0)
        .filter(node -> node.parent().filter(it -> comparesWithConstant(it.expr())).isEmpty())
        .map(node -> expression.accesses().get(slotOf(node.expr())));
  }

  private static boolean givesOptional(Access access) {
    return access.isOptional() && access.purpose() != Access.Purpose.PRESENCE;
  }

  private static int slotOf(CelExpr node) {
    return node.getKind() == Kind.IDENT ? Hoisting.slot(node.ident().name()) : -1;
  }

  private static boolean comparesWithConstant(CelExpr node) {
    if (node.getKind() != Kind.CALL || !COMPARISONS.contains(node.call().function())) {
      return false;
    }
    List<CelExpr> operands = node.call().args();
    return isConstant(operands.getLast())
        || (!node.call().function().equals("@in") && isConstant(operands.getFirst()));
  }

  private static boolean isConstant(CelExpr node) {
    return switch (node.getKind()) {
      case CONSTANT -> true;
      case LIST -> node.list().elements().stream().allMatch(BlindComparisons::isConstant);
      case CALL ->
          node.call().function().equals("dyn") && isConstant(node.call().args().getFirst());
      default -> false;
    };
  }
}
