package dev.forkline.runbook.expression;

import dev.cel.common.CelAbstractSyntaxTree;
import dev.cel.common.ast.CelConstant;
import dev.cel.common.ast.CelExpr.ExprKind.Kind;
import dev.cel.common.ast.CelMutableExpr;
import dev.cel.common.ast.CelMutableExpr.CelMutableCall;
import dev.cel.common.ast.CelMutableExpr.CelMutableComprehension;
import dev.cel.common.ast.CelMutableExpr.CelMutableIdent;
import dev.cel.common.ast.CelMutableExpr.CelMutableMap;
import dev.cel.common.ast.CelMutableExpr.CelMutableSelect;
import dev.cel.common.ast.CelMutableExprConverter;
import dev.cel.common.ast.CelReference;
import dev.forkline.runbook.expression.AccessPath.Hop;
import dev.forkline.runbook.expression.AccessPath.Purpose;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Finds each {@link AccessPath} in a checked expression, and puts a numbered slot in its place.
 *
 * <p>The library walks the whole of a value at every selection on it. With slots it only ever sees
 * the ends of paths. It also cannot reach anything that is not listed here, so a form that this
 * class does not know can make a view larger, but never wrong.
 */
public final class Hoisting {
  private static final String SLOT_PREFIX = "@";

  /** No runbook can read it. */
  private static final Variable STAND_IN = Variable.FOUND;

  private final List<AccessPath> accesses = new ArrayList<>();
  private final Map<Long, AccessPath> places = new HashMap<>();
  private final Map<Long, CelReference> references;
  private final CelAbstractSyntaxTree rewritten;
  private final RoundLists lists;
  private final CelAbstractSyntaxTree checked;

  /** A loop's variable, whose paths are found as those of {@link #STAND_IN}. */
  private final @Nullable String watched;

  Hoisting(CelAbstractSyntaxTree checked) {
    this(checked, RoundLists.NONE);
  }

  public Hoisting(CelAbstractSyntaxTree checked, RoundLists lists) {
    this(checked, lists, null);
  }

  private Hoisting(CelAbstractSyntaxTree checked, RoundLists lists, @Nullable String watched) {
    this.checked = checked;
    this.watched = watched;
    this.lists = lists;
    references = new HashMap<>(checked.getReferenceMap());
    CelMutableExpr root = CelMutableExprConverter.fromCelExpr(checked.getExpr());
    visit(root, Set.of(), Purpose.VALUE);
    rewritten =
        CelAbstractSyntaxTree.newCheckedAst(
            CelMutableExprConverter.fromMutableExpr(root),
            checked.getSource(),
            references,
            checked.getTypeMap());
  }

  RoundLists lists() {
    return lists;
  }

  /** By slot. */
  public List<AccessPath> accesses() {
    return List.copyOf(accesses);
  }

  /** The access that a node of the original expression is, if it is one. */
  @Nullable AccessPath at(long node) {
    return places.get(node);
  }

  public CelAbstractSyntaxTree rewritten() {
    return rewritten;
  }

  /** Whether the expression is one path and nothing else. */
  boolean isOnePath() {
    return rewritten.getExpr().getKind() == Kind.IDENT
        && accesses.size() == 1
        && accesses.getFirst().purpose() == Purpose.VALUE;
  }

  /** The slot that a name stands for, or -1. */
  public static int slot(String name) {
    // The library names a loop's result "@result".
    boolean isSlot = name.startsWith(SLOT_PREFIX) && Character.isDigit(name.charAt(1));
    return isSlot ? Integer.parseInt(name, 1, name.length(), 10) : -1;
  }

  private void visit(CelMutableExpr node, Set<String> locals, Purpose purpose) {
    AccessPath access = access(node, locals);
    if (access != null) {
      hoist(node, access.purpose() == Purpose.VALUE ? access.forPurpose(purpose) : access);
      return;
    }
    switch (node.getKind()) {
      case SELECT -> visit(node.select().operand(), locals, Purpose.VALUE);
      case CALL -> visitCall(node.call(), locals);
      case LIST -> node.list().elements().forEach(item -> visit(item, locals, Purpose.VALUE));
      case MAP -> {
        for (CelMutableMap.Entry entry : node.map().entries()) {
          visit(entry.key(), locals, Purpose.VALUE);
          visit(entry.value(), locals, Purpose.VALUE);
        }
      }
      case COMPREHENSION -> visitLoop(node.comprehension(), locals);
      case STRUCT -> throw new ExpressionException("protocol buffer messages are not JSON");
      case CONSTANT, IDENT, NOT_SET -> {}
    }
  }

  private void visitCall(CelMutableCall call, Set<String> locals) {
    boolean equality = call.function().equals("_==_") || call.function().equals("_!=_");
    boolean nullTest =
        equality
            && call.args().stream()
                .anyMatch(arg -> is(withoutDyn(arg), CelConstant.Kind.NULL_VALUE));
    Purpose purpose = call.function().equals("size") ? Purpose.SIZE : Purpose.VALUE;
    call.target().ifPresent(target -> visit(target, locals, purpose));
    call.args().forEach(arg -> visit(arg, locals, nullTest ? Purpose.NULLNESS : purpose));
  }

  private void visitLoop(CelMutableComprehension loop, Set<String> locals) {
    AccessPath range = access(loop.iterRange(), locals);
    if (range != null && range.purpose() == Purpose.VALUE && lists.include(range)) {
      hoist(
          loop.iterRange(),
          new AccessPath(range.variable(), range.hops(), Purpose.VALUE, readOfEach(loop)));
    } else {
      visit(loop.iterRange(), locals, Purpose.VALUE);
    }
    visit(loop.accuInit(), locals, Purpose.VALUE);
    var inner = new HashSet<>(locals);
    inner.add(loop.accuVar());
    visit(loop.result(), inner, Purpose.VALUE);
    inner.add(loop.iterVar());
    visit(loop.loopCondition(), inner, Purpose.VALUE);
    visit(loop.loopStep(), inner, Purpose.VALUE);
  }

  /** Only a macro makes a loop, and its condition never reads the item. */
  private List<AccessPath> readOfEach(CelMutableComprehension loop) {
    var step =
        CelAbstractSyntaxTree.newCheckedAst(
            CelMutableExprConverter.fromMutableExpr(loop.loopStep()),
            checked.getSource(),
            checked.getReferenceMap(),
            checked.getTypeMap());
    return new Hoisting(step, RoundLists.NONE, loop.iterVar())
        .accesses.stream().filter(access -> access.variable() == STAND_IN).toList();
  }

  private void hoist(CelMutableExpr node, AccessPath access) {
    if (!accesses.contains(access)) {
      accesses.add(access);
    }
    places.put(node.id(), access);
    String slot = SLOT_PREFIX + accesses.indexOf(access);
    node.setIdent(CelMutableIdent.create(slot));
    references.put(node.id(), CelReference.newBuilder().setName(slot).build());
  }

  private @Nullable AccessPath access(CelMutableExpr node, Set<String> locals) {
    return switch (node.getKind()) {
      case IDENT -> {
        // A leading dot reaches past a loop variable of the same name.
        String name = node.ident().name();
        Variable variable =
            locals.contains(name)
                ? null
                : name.equals(watched) ? STAND_IN : Variable.named(name.replace(".", ""));
        yield variable == null ? null : new AccessPath(variable, List.of(), Purpose.VALUE);
      }
      case SELECT -> {
        CelMutableSelect select = node.select();
        AccessPath path = extend(select.operand(), new Hop(select.field(), false, false), locals);
        yield path != null && select.testOnly() ? path.forPurpose(Purpose.PRESENCE) : path;
      }
      case CALL -> {
        if (isDyn(node)) {
          yield access(node.call().args().getFirst(), locals);
        }
        Hop hop = hop(node.call(), locals);
        yield hop == null ? null : extend(node.call().args().getFirst(), hop, locals);
      }
      default -> null;
    };
  }

  private @Nullable AccessPath extend(CelMutableExpr operand, Hop hop, Set<String> locals) {
    AccessPath path = access(operand, locals);
    return path == null || path.purpose() != Purpose.VALUE ? null : path.then(hop);
  }

  private @Nullable Hop hop(CelMutableCall call, Set<String> locals) {
    boolean optional = call.function().equals("_?._") || call.function().equals("_[?_]");
    if (!optional && !call.function().equals("_[_]")) {
      return null;
    }
    CelMutableExpr key = withoutDyn(call.args().getLast());
    if (is(key, CelConstant.Kind.STRING_VALUE)) {
      return new Hop(key.constant().stringValue(), false, optional);
    }
    long back = placesFromEnd(call.args().getFirst(), key, locals);
    if (back > 0 && back <= Integer.MAX_VALUE) {
      return new Hop(Long.toString(-back), true, optional);
    }
    long index = is(key, CelConstant.Kind.INT64_VALUE) ? key.constant().int64Value() : -1;
    return index >= 0 && index <= Integer.MAX_VALUE
        ? new Hop(Long.toString(index), true, optional)
        : null;
  }

  /** The n of {@code rounds[index - n]} or {@code rounds[size(rounds) - n]}, and else 0. */
  private long placesFromEnd(CelMutableExpr operand, CelMutableExpr key, Set<String> locals) {
    if (key.getKind() != Kind.CALL
        || !key.call().function().equals("_-_")
        || !is(key.call().args().getLast(), CelConstant.Kind.INT64_VALUE)) {
      return 0;
    }
    AccessPath list = access(operand, locals);
    return list != null
            && lists.include(list)
            && isSizeOf(list, key.call().args().getFirst(), locals)
        ? key.call().args().getLast().constant().int64Value()
        : 0;
  }

  private boolean isSizeOf(AccessPath list, CelMutableExpr node, Set<String> locals) {
    if (node.getKind() == Kind.CALL && node.call().function().equals("size")) {
      return list.equals(
          access(node.call().target().orElseGet(() -> node.call().args().getFirst()), locals));
    }
    return lists.indexIsRound()
        && list.variable() == Variable.ROUNDS
        && new AccessPath(Variable.INDEX, List.of(), Purpose.VALUE).equals(access(node, locals));
  }

  private static boolean is(CelMutableExpr node, CelConstant.Kind kind) {
    return node.getKind() == Kind.CONSTANT && node.constant().getKind() == kind;
  }

  private static CelMutableExpr withoutDyn(CelMutableExpr node) {
    return isDyn(node) ? withoutDyn(node.call().args().getFirst()) : node;
  }

  private static boolean isDyn(CelMutableExpr node) {
    return node.getKind() == Kind.CALL && node.call().function().equals("dyn");
  }
}
