package dev.forkline.runbook.expression;

import dev.cel.common.ast.CelExpr;
import dev.cel.common.navigation.CelNavigableExpr;
import java.util.Set;

/** Tells an expression that only carries its secrets from one that could act on their values. */
public record SecretUses(Expression expression) {
  /** Whether these fail depends on the kinds and sizes of their operands, and on nothing else. */
  private static final Set<String> CARRIERS =
      Set.of("_+_", "bytes", "base64.encode", "dyn", "optional.of");

  /** Whether it only joins and encodes them, puts them in lists and objects, or chooses one. */
  public boolean onlyCarries() {
    CelExpr tree = expression.tree();
    return tree == null || carries(tree);
  }

  /** Whether it is one secret and nothing else, or reads none. */
  public boolean isBare() {
    CelExpr tree = expression.tree();
    return tree == null || !readsOne(tree);
  }

  private boolean carries(CelExpr node) {
    if (!readsOne(node)) {
      return true;
    }
    return switch (node.getKind()) {
      case IDENT -> true;
      case LIST -> node.list().elements().stream().allMatch(this::carries);
      case MAP ->
          node.map().entries().stream().allMatch(it -> !readsOne(it.key()) && carries(it.value()));
      case CALL -> {
        CelExpr.CelCall call = node.call();
        boolean blind =
            CARRIERS.contains(call.function())
                || (call.function().equals("_?_:_") && !readsOne(call.args().getFirst()));
        yield blind && call.target().isEmpty() && call.args().stream().allMatch(this::carries);
      }
      default -> false;
    };
  }

  private boolean readsOne(CelExpr node) {
    return CelNavigableExpr.fromExpr(node)
        .allNodes()
        .filter(it -> it.getKind() == CelExpr.ExprKind.Kind.IDENT)
        .mapToInt(it -> Hoisting.slot(it.expr().ident().name()))
        .anyMatch(
            slot -> slot >= 0 && expression.accesses().get(slot).variable() == Variable.SECRETS);
  }
}
