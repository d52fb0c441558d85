package dev.forkline.runbook.expression;

import dev.cel.common.CelAbstractSyntaxTree;
import dev.cel.common.CelMutableAst;
import dev.cel.common.ast.CelConstant;
import dev.cel.common.ast.CelExpr.ExprKind.Kind;
import dev.cel.common.ast.CelMutableExpr;
import dev.cel.common.ast.CelMutableExpr.CelMutableCall;
import dev.cel.common.ast.CelMutableExpr.CelMutableSelect;
import dev.cel.common.ast.CelMutableExprConverter;
import dev.cel.common.ast.CelReference;
import dev.cel.common.navigation.CelNavigableMutableAst;
import dev.cel.common.types.OptionalType;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Points an expression's calls at {@link Functions}. Each node keeps its id. */
final class Linker {
  private final Hoisting hoisting;
  private final Dialect dialect;
  private final CelAbstractSyntaxTree checked;
  private final Map<Long, CelReference> references;
  private long lastId;

  private Linker(Hoisting hoisting, Dialect dialect) {
    this.hoisting = hoisting;
    this.dialect = dialect;
    checked = hoisting.rewritten();
    references = new HashMap<>(checked.getReferenceMap());
  }

  static CelAbstractSyntaxTree link(Hoisting hoisting, Dialect dialect) {
    return new Linker(hoisting, dialect).link();
  }

  private CelAbstractSyntaxTree link() {
    CelMutableAst ast = CelMutableAst.fromCelAst(checked);
    List<CelMutableExpr> nodes =
        CelNavigableMutableAst.fromAst(ast).getRoot().allNodes().map(node -> node.expr()).toList();
    lastId = nodes.stream().mapToLong(CelMutableExpr::id).max().orElseThrow();
    for (CelMutableExpr node : nodes) {
      if (node.getKind() == Kind.SELECT) {
        linkSelection(node);
      }
      if (node.getKind() == Kind.CALL) {
        linkCall(node);
      }
    }
    return CelAbstractSyntaxTree.newCheckedAst(
        CelMutableExprConverter.fromMutableExpr(ast.expr()),
        checked.getSource(),
        references,
        checked.getTypeMap());
  }

  /** The library cannot select from an optional that holds null. */
  private void linkSelection(CelMutableExpr node) {
    CelMutableSelect select = node.select();
    boolean ofOptional =
        checked.getType(select.operand().id()).filter(OptionalType.class::isInstance).isPresent();
    if (select.testOnly() || (ofOptional && dialect == Dialect.REVISED)) {
      var key = CelMutableExpr.ofConstant(++lastId, CelConstant.ofValue(select.field()));
      node.setCall(
          CelMutableCall.create(select.testOnly() ? Functions.HAS : "_[_]", select.operand(), key));
    }
  }

  private void linkCall(CelMutableExpr node) {
    CelMutableCall call = node.call();
    int operands = call.args().size() + (call.target().isPresent() ? 1 : 0);
    String own = Functions.find(functionOf(call), operands, dialect);
    if (own != null) {
      call.setFunction(own);
      references.put(node.id(), CelReference.newBuilder().addOverloadIds(own).build());
    }
  }

  private String functionOf(CelMutableCall call) {
    return call.function().equals("json.decodeLines") && isOfBody(call)
        ? Functions.BODY_LINES
        : call.function();
  }

  /** Whether its first operand is the reply's body itself, which only the revised dialect heeds. */
  private boolean isOfBody(CelMutableCall call) {
    Access operand = hoisting.at(call.args().getFirst().id());
    return dialect == Dialect.REVISED
        && operand != null
        && operand.variable() == Variable.BODY
        && operand.hops().isEmpty();
  }
}
