package dev.forkline.runbook.expression;

import dev.cel.common.CelAbstractSyntaxTree;
import dev.cel.common.CelMutableAst;
import dev.cel.common.ast.CelExpr.ExprKind.Kind;
import dev.cel.common.ast.CelMutableExpr;
import dev.cel.common.ast.CelMutableExpr.CelMutableCall;
import dev.cel.common.ast.CelMutableExprConverter;
import dev.cel.common.ast.CelReference;
import dev.cel.common.navigation.CelNavigableAst;
import dev.cel.common.navigation.CelNavigableMutableAst;
import dev.cel.common.types.SimpleType;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Rewrites an expression for its second run, in which a division gives a {@link Quotient}. */
final class QuotientLinker {
  static final Set<String> COMPARISONS =
      Set.of(
          "_<_",
          "_<=_",
          "_>_",
          "_>=_",
          "_==_",
          "_!=_",
          "@in",
          "math.@max",
          "math.@min",
          "sort",
          "@sortByAssociatedKeys");

  /** The library finds their overloads for a quotient only if it looks at run time. */
  private static final Set<String> OPERATORS = Set.of("_+_", "_-_", "_*_");

  /** Those that hand a quotient on, or take only truths. */
  private static final Set<String> CARRIERS =
      Set.of(
          "_?_:_",
          "_&&_",
          "_||_",
          "!_",
          "@not_strictly_false",
          "dyn",
          "or",
          "orValue",
          "_[_]",
          "_[?_]",
          "_?._",
          "first",
          "last",
          "optional.of",
          "value",
          "reverse",
          "flatten",
          "math.ceil",
          "math.floor",
          "math.round",
          "math.trunc");

  private final Map<Long, CelReference> references;
  private final WholeDivisions divisions;
  private long lastId;

  private QuotientLinker(CelAbstractSyntaxTree checked) {
    references = new HashMap<>(checked.getReferenceMap());
    divisions = new WholeDivisions(checked);
  }

  /** Whether a second run could find anything. */
  static boolean dividesAndCompares(CelAbstractSyntaxTree ast) {
    List<String> calls =
        CelNavigableAst.fromAst(ast)
            .getRoot()
            .allNodes()
            .filter(node -> !ast.getType(node.id()).equals(Optional.of(SimpleType.DOUBLE)))
            .map(node -> node.expr().callOrDefault().function())
            .toList();
    return calls.contains("_/_") && calls.stream().anyMatch(COMPARISONS::contains);
  }

  static CelAbstractSyntaxTree link(CelAbstractSyntaxTree checked) {
    var linker = new QuotientLinker(checked);
    CelMutableAst ast = CelMutableAst.fromCelAst(checked);
    List<CelMutableExpr> nodes =
        CelNavigableMutableAst.fromAst(ast).getRoot().allNodes().map(node -> node.expr()).toList();
    linker.lastId = nodes.stream().mapToLong(CelMutableExpr::id).max().orElseThrow();
    nodes.stream().filter(node -> node.getKind() == Kind.CALL).forEach(linker::linkCall);
    nodes.stream()
        .filter(node -> node.getKind() == Kind.MAP)
        .flatMap(node -> node.map().entries().stream())
        .forEach(entry -> entry.setKey(linker.settled(entry.key())));
    return CelAbstractSyntaxTree.newCheckedAst(
        CelMutableExprConverter.fromMutableExpr(ast.expr()),
        checked.getSource(),
        linker.references,
        checked.getTypeMap());
  }

  private void linkCall(CelMutableExpr node) {
    CelMutableCall call = node.call();
    String function = call.function();
    if (divisions.isMeant(node.id())) {
      call.setFunction(Functions.DIVIDE_WHOLE);
    } else if (divisions.isByConstant(node.id())) {
      call.setFunction(Functions.DIVIDE_BY_CONSTANT);
    } else if (Functions.TAKING_QUOTIENTS.contains(function)) {
      call.setFunction(Functions.OF_QUOTIENTS + function);
    } else if (OPERATORS.contains(function)) {
      references.remove(node.id());
    } else if (function.equals("_[_]") || function.equals("_[?_]")) {
      call.setArg(1, settled(call.args().getLast()));
    } else if (!CARRIERS.contains(function) && !COMPARISONS.contains(function)) {
      if (!function.equals("slice")) {
        call.target().ifPresent(target -> call.setTarget(settled(target)));
      }
      for (int i = 0; i < call.args().size(); i++) {
        call.setArg(i, settled(call.args().get(i)));
      }
    }
  }

  private CelMutableExpr settled(CelMutableExpr operand) {
    return operand.getKind() == Kind.CONSTANT
        ? operand
        : CelMutableExpr.ofCall(++lastId, CelMutableCall.create(Functions.SETTLED, operand));
  }
}
