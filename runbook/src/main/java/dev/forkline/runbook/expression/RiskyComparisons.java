package dev.forkline.runbook.expression;

import dev.cel.common.CelAbstractSyntaxTree;
import dev.cel.common.ast.CelConstant;
import dev.cel.common.ast.CelExpr;
import dev.cel.common.ast.CelExpr.ExprKind.Kind;
import dev.cel.common.navigation.CelNavigableAst;
import dev.cel.common.navigation.CelNavigableExpr;
import dev.cel.common.types.CelKind;
import dev.cel.common.types.CelType;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Finds, with no values at hand, the comparisons that {@link DecimalTexts} or a {@link Quotient}
 * may refuse.
 */
public final class RiskyComparisons {
  private static final String FAILS = ", and fails where that changes its answer.";

  /** What is known of a value before it is there. */
  public enum Known {
    INTEGER,
    FRACTION,
    /** An integer or a fraction. */
    NUMBER,
    /** Text that may spell a number. */
    TEXT,
    /** Neither a number, nor text that spells one. */
    OTHER,
    NOTHING;

    boolean isNumber() {
      return this == INTEGER || this == FRACTION || this == NUMBER;
    }

    boolean mayBeText() {
      return this == TEXT || this == NOTHING;
    }

    boolean mayBe(Known number) {
      return this == number || this == NUMBER || this == NOTHING;
    }
  }

  /** Why a comparison may fail, and what to write instead. */
  public enum Risk {
    NUMBER_AND_TEXT(
        "may compare a number with a text that spells it" + FAILS,
        "To compare numbers, put double() or int() around the value; to compare texts, string()."),
    ORDER_OF_TEXTS(
        "may order texts that spell numbers" + FAILS,
        "To order numbers, put double() around each value; to order letters, string()."),
    QUOTIENT(
        "may compare a quotient of integers without its remainder" + FAILS,
        "For the exact quotient, write double(a) / b; to drop the remainder, int(a / b)."),
    SCALED_QUOTIENT(
        "may scale a quotient of integers after its remainder is dropped: 7 / 50 * 100 is 0.",
        QUOTIENT.fix);

    public final String cause;
    public final String fix;

    Risk(String cause, String fix) {
      this.cause = cause;
      this.fix = fix;
    }
  }

  private final CelAbstractSyntaxTree ast;
  private final Hoisting hoisting;
  private final Function<AccessPath, Known> paths;
  private final Set<Risk> risks = EnumSet.noneOf(Risk.class);
  private final WholeDivisions divisions;
  private boolean dividesInLoop;
  private boolean compares;

  private RiskyComparisons(String source, Function<AccessPath, Known> paths) {
    ast = Language.check(source);
    hoisting = new Hoisting(ast);
    divisions = new WholeDivisions(hoisting.rewritten());
    this.paths = paths;
  }

  /** {@code source} must be valid. */
  public static Set<Risk> in(String source, Function<AccessPath, Known> paths) {
    var finder = new RiskyComparisons(source, paths);
    CelNavigableAst.fromAst(finder.ast).getRoot().allNodes().forEach(finder::visit);
    if (finder.dividesInLoop && finder.compares) {
      finder.risks.add(Risk.QUOTIENT);
    }
    return finder.risks;
  }

  private void visit(CelNavigableExpr node) {
    CelExpr.CelCall call = node.expr().callOrDefault();
    List<CelExpr> args = call.args();
    compares |= QuotientLinker.COMPARISONS.contains(call.function());
    switch (call.function()) {
      case "_==_", "_!=_" -> equality(known(args.getFirst()), known(args.getLast()));
      case "@in" -> equality(known(args.getFirst()), knownOfItems(args.getLast()));
      case "_<_", "_<=_", "_>_", "_>=_" -> order(known(args.getFirst()), known(args.getLast()));
      case "sort" -> sort(call.target().orElseThrow());
      case "@sortByAssociatedKeys" -> sort(args.getLast());
      case "_/_" -> division(node);
      default -> {}
    }
  }

  /** Where neither is known to be a number, both are far more often names. */
  private void equality(Known a, Known b) {
    if ((a.isNumber() && b.mayBeText()) || (b.isNumber() && a.mayBeText())) {
      risks.add(Risk.NUMBER_AND_TEXT);
    }
  }

  private void order(Known a, Known b) {
    if (a.mayBeText() && b.mayBeText()) {
      risks.add(Risk.ORDER_OF_TEXTS);
    }
  }

  private void sort(CelExpr keys) {
    Known key = knownOfItems(keys);
    order(key, key);
  }

  private void division(CelNavigableExpr node) {
    List<CelExpr> outers =
        Stream.iterate(node.parent(), Optional::isPresent, outer -> outer.get().parent())
            .map(outer -> outer.get().expr())
            .toList();
    if (outers.isEmpty()
        || known(node.expr()) != Known.INTEGER
        || divisions.isMeant(node.id())
        || calls(outers.getFirst(), "math.floor")
        || (divisions.isByConstant(node.id()) && asksWhichUnit(outers.getFirst()))) {
      return;
    }
    if (outers.stream()
        .anyMatch(outer -> QuotientLinker.COMPARISONS.contains(outer.callOrDefault().function()))) {
      risks.add(Risk.QUOTIENT);
    } else if (calls(outers.getFirst(), "_*_")) {
      risks.add(Risk.SCALED_QUOTIENT); // Whoever compares it later sees a plain integer.
    } else {
      dividesInLoop |= outers.stream().anyMatch(outer -> outer.getKind() == Kind.COMPREHENSION);
    }
  }

  private boolean asksWhichUnit(CelExpr test) {
    return (calls(test, "_==_") || calls(test, "_!=_") || calls(test, "@in"))
        && test.call().args().stream()
            .noneMatch(arg -> known(arg) == Known.FRACTION || knownOfItems(arg) == Known.FRACTION);
  }

  private Known knownOfItems(CelExpr list) {
    CelExpr item = Linker.itemOf(list);
    if (item != null) {
      return known(item);
    }
    List<CelExpr> items = withoutDyn(list).listOrDefault().elements();
    return items.isEmpty() ? Known.NOTHING : known(items.getFirst());
  }

  private Known known(CelExpr node) {
    AccessPath path = hoisting.at(node.id());
    if (path != null) {
      return path.purpose() == AccessPath.Purpose.PRESENCE ? Known.OTHER : paths.apply(path);
    }
    if (calls(node, "dyn")) {
      return known(node.call().args().getFirst());
    }
    CelConstant constant = node.constantOrDefault();
    if (constant.getKind() == CelConstant.Kind.STRING_VALUE) {
      return DecimalTexts.numberIn(constant.stringValue()) == null ? Known.OTHER : Known.TEXT;
    }
    if (calls(node, "string")) {
      return Known.OTHER; // Its author has asked for text.
    }
    if (calls(node, "_/_") || calls(node, "_*_")) {
      boolean whole = node.call().args().stream().allMatch(arg -> known(arg).mayBe(Known.INTEGER));
      return whole ? Known.INTEGER : Known.FRACTION;
    }
    return switch (ast.getType(node.id()).map(CelType::kind).orElse(CelKind.DYN)) {
      case INT, UINT -> Known.INTEGER;
      case DOUBLE -> Known.FRACTION;
      case STRING -> Known.TEXT;
      case DYN, OPAQUE -> Known.NOTHING;
      default -> Known.OTHER;
    };
  }

  private static CelExpr withoutDyn(CelExpr node) {
    return calls(node, "dyn") ? withoutDyn(node.call().args().getFirst()) : node;
  }

  private static boolean calls(CelExpr node, String function) {
    return node.callOrDefault().function().equals(function);
  }
}
