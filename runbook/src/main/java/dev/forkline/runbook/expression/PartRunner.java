package dev.forkline.runbook.expression;

import com.google.common.collect.ImmutableList;
import dev.cel.common.CelAbstractSyntaxTree;
import dev.cel.common.ast.CelExpr;
import dev.cel.common.ast.CelExpr.ExprKind.Kind;
import dev.cel.common.ast.CelReference;
import dev.cel.common.navigation.CelNavigableAst;
import dev.cel.common.types.SimpleType;
import dev.cel.runtime.CelEvaluationException;
import dev.cel.runtime.CelRuntime;
import dev.cel.runtime.CelVariableResolver;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** Runs single nodes of an expression, with the code and at the cost that the whole would. */
public final class PartRunner {
  private static final String OPERAND = "@operand";

  private final CelAbstractSyntaxTree linked;
  private final WorkCosts tariff;
  private final Dialect dialect;
  private final Budget budget;
  private final Map<Long, CelRuntime.Program> wholes = new HashMap<>();
  private final Map<Long, CelRuntime.Program> calls = new HashMap<>();

  public PartRunner(Hoisting hoisting, Dialect dialect, Budget budget) {
    linked = Linker.link(hoisting, dialect);
    tariff = new WorkCosts(hoisting.rewritten());
    this.dialect = dialect;
    this.budget = budget;
  }

  public static List<CelExpr> operandsOf(CelExpr.CelCall call) {
    return Stream.concat(call.target().stream(), call.args().stream()).toList();
  }

  /** The node with all that is below it. */
  public Object run(CelExpr node, CelVariableResolver names) {
    return trace(wholes.computeIfAbsent(node.id(), this::planWhole), names);
  }

  /** The node's function alone. */
  public Object call(CelExpr node, List<Object> operands) {
    return trace(
        calls.computeIfAbsent(node.id(), this::planCall),
        name -> Optional.of(operands.get(Integer.parseInt(name.substring(OPERAND.length())))));
  }

  private Object trace(CelRuntime.Program program, CelVariableResolver names) {
    try {
      return ScopedValue.where(Budget.CURRENT, budget)
          .where(DecimalTexts.REFUSED, true)
          .call(() -> program.trace(names, tariff.new Meter(budget)));
    } catch (CelEvaluationException e) {
      throw new ExpressionException(Expression.cause(e));
    } catch (NodeFailure e) {
      throw e.failure;
    }
  }

  private CelRuntime.Program planWhole(long id) {
    return Language.plan(
        CelAbstractSyntaxTree.newCheckedAst(
            linkedAt(id), linked.getSource(), linked.getReferenceMap(), linked.getTypeMap()),
        dialect);
  }

  private CelRuntime.Program planCall(long id) {
    CelExpr.CelCall call = linkedAt(id).call();
    var references = new HashMap<>(linked.getReferenceMap());
    var types = new HashMap<>(linked.getTypeMap());
    var operands = new ArrayList<>(operandsOf(call));
    for (int i = 0; i < operands.size(); i++) {
      if (operands.get(i).getKind() != Kind.CONSTANT) {
        long place = operands.get(i).id();
        operands.set(i, CelExpr.ofIdent(place, OPERAND + i));
        references.put(place, CelReference.newBuilder().setName(OPERAND + i).build());
        types.put(place, SimpleType.DYN);
      }
    }
    Optional<CelExpr> target = call.target().map(_ -> operands.removeFirst());
    CelExpr alone = CelExpr.ofCall(id, target, call.function(), ImmutableList.copyOf(operands));
    return Language.plan(
        CelAbstractSyntaxTree.newCheckedAst(alone, linked.getSource(), references, types), dialect);
  }

  private CelExpr linkedAt(long id) {
    return CelNavigableAst.fromAst(linked)
        .getRoot()
        .allNodes()
        .filter(node -> node.id() == id)
        .findFirst()
        .orElseThrow()
        .expr();
  }
}
