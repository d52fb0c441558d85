package dev.forkline.runbook.expression;

import static java.util.Objects.requireNonNullElse;

import dev.cel.common.CelAbstractSyntaxTree;
import dev.cel.common.CelMutableAst;
import dev.cel.common.ast.CelConstant;
import dev.cel.common.ast.CelExpr;
import dev.cel.common.ast.CelExpr.ExprKind.Kind;
import dev.cel.common.ast.CelMutableExpr;
import dev.cel.common.ast.CelMutableExpr.CelMutableCall;
import dev.cel.common.ast.CelMutableExpr.CelMutableSelect;
import dev.cel.common.ast.CelMutableExprConverter;
import dev.cel.common.ast.CelReference;
import dev.cel.common.navigation.CelNavigableAst;
import dev.cel.common.navigation.CelNavigableMutableAst;
import dev.cel.common.types.OptionalType;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Points an expression's calls at {@link Functions}. Each node keeps its id. */
final class Linker {
  private final Hoisting hoisting;
  private final Dialect dialect;
  private final CelAbstractSyntaxTree checked;
  private final Map<Long, CelReference> references;
  private final Set<Long> byLetters;
  private long lastId;

  private Linker(Hoisting hoisting, CelAbstractSyntaxTree checked, Dialect dialect) {
    this.hoisting = hoisting;
    this.dialect = dialect;
    this.checked = checked;
    references = new HashMap<>(checked.getReferenceMap());
    byLetters =
        CelNavigableAst.fromAst(hoisting.rewritten())
            .getRoot()
            .allNodes()
            .filter(node -> asksForLetters(node.expr()))
            .map(node -> node.id())
            .collect(Collectors.toSet());
  }

  static CelAbstractSyntaxTree link(Hoisting hoisting, Dialect dialect) {
    return new Linker(hoisting, hoisting.rewritten(), dialect).link();
  }

  /** For the run in which a division gives a {@link Quotient}. */
  static CelAbstractSyntaxTree linkWithQuotients(Hoisting hoisting, Dialect dialect) {
    return new Linker(hoisting, QuotientLinker.link(hoisting.rewritten()), dialect).link();
  }

  /** The expression for each item, if this is a {@code map} over a list. */
  static @Nullable CelExpr itemOf(CelExpr list) {
    if (list.getKind() != Kind.COMPREHENSION) {
      return null;
    }
    CelExpr.CelCall step = list.comprehension().loopStep().callOrDefault();
    CelExpr.CelCall append =
        step.function().equals("_?_:_") ? step.args().get(1).callOrDefault() : step;
    List<CelExpr> added =
        append.function().equals("_+_")
            ? append.args().getLast().listOrDefault().elements()
            : List.of();
    return added.isEmpty() ? null : added.getFirst();
  }

  private CelAbstractSyntaxTree link() {
    CelMutableAst ast = CelMutableAst.fromCelAst(checked);
    List<CelMutableExpr> nodes =
        CelNavigableMutableAst.fromAst(ast).getRoot().allNodes().map(node -> node.expr()).toList();
    lastId = nodes.stream().mapToLong(CelMutableExpr::id).max().orElseThrow();
    boolean sorts = dialect == Dialect.SORTING && LoopOrder.mattersIn(checked.getExpr());
    for (CelMutableExpr node : nodes) {
      if (node.getKind() == Kind.SELECT) {
        linkSelection(node);
      }
      if (node.getKind() == Kind.CALL) {
        linkCall(node);
      }
      if (node.getKind() == Kind.COMPREHENSION && sorts) {
        linkLoop(node);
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
    if (select.testOnly() || (ofOptional && dialect != Dialect.ORIGINAL)) {
      var key = CelMutableExpr.ofConstant(++lastId, CelConstant.ofValue(select.field()));
      node.setCall(
          CelMutableCall.create(select.testOnly() ? Functions.HAS : "_[_]", select.operand(), key));
    }
  }

  private void linkLoop(CelMutableExpr node) {
    CelMutableExpr range = node.comprehension().iterRange();
    if (range.getKind() != Kind.LIST) {
      var sorted =
          CelMutableExpr.ofCall(
              LoopOrder.callOf(node.id()), CelMutableCall.create(LoopOrder.FUNCTION, range));
      linkCall(sorted);
      node.comprehension().setIterRange(sorted);
    }
  }

  private void linkCall(CelMutableExpr node) {
    CelMutableCall call = node.call();
    int operands = call.args().size() + (call.target().isPresent() ? 1 : 0);
    String mark = byLetters.contains(node.id()) ? Functions.BY_LETTERS : "";
    String own = Functions.find(mark + functionOf(call), operands, dialect);
    if (own != null) {
      call.setFunction(own);
      references.put(node.id(), CelReference.newBuilder().addOverloadIds(own).build());
    }
  }

  /** Whether it orders what its author has put {@code string()} around. */
  private static boolean asksForLetters(CelExpr node) {
    CelExpr.CelCall call = node.callOrDefault();
    return Functions.ORDERING.contains(call.function())
        && (call.args().isEmpty() ? call.target().stream() : call.args().stream())
            .map(operand -> requireNonNullElse(itemOf(operand), operand))
            .anyMatch(operand -> operand.callOrDefault().function().equals("string"));
  }

  private String functionOf(CelMutableCall call) {
    return call.function().equals("json.decodeLines") && isOfBody(call)
        ? Functions.BODY_LINES
        : call.function();
  }

  /** Whether its first operand is the reply's body itself, which only the revised dialect heeds. */
  private boolean isOfBody(CelMutableCall call) {
    AccessPath operand = hoisting.at(call.args().getFirst().id());
    return dialect != Dialect.ORIGINAL
        && operand != null
        && operand.variable() == Variable.BODY
        && operand.hops().isEmpty();
  }
}
