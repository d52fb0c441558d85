package dev.forkline.runbook.expression;

import dev.cel.common.ast.CelConstant;
import dev.cel.common.ast.CelExpr;
import dev.cel.common.ast.CelExpr.ExprKind.Kind;
import java.util.List;
import java.util.stream.Stream;

/**
 * Finds where an expression's author has written that it may have no value: with a {@code ?}, a
 * {@code null} or {@code optional.none()} that can be its result. A function that finds nothing
 * says no such thing, and a default says the opposite.
 */
public final class Optionality {
  private final Expression expression;

  public Optionality(Expression expression) {
    this.expression = expression;
  }

  /** Whether the value, or an item of it, is declared optional. */
  public boolean ofValue() {
    CelExpr tree = expression.tree();
    return tree == null ? expression.accesses().getFirst().isOptional() : isOptional(tree);
  }

  /** The same for a member of an object that it spells out. */
  public boolean ofMember(String name) {
    return entriesNamed(name).anyMatch(entry -> entry.optionalEntry() || isOptional(entry.value()));
  }

  /**
   * Whether the author has written a blank text that the value, or an item of it, can be, and
   * nothing else in it can make one.
   */
  public boolean spellsBlank() {
    return Stream.ofNullable(expression.tree()).anyMatch(Optionality::mayBeBlank);
  }

  /** The same for a member of an object that it spells out. */
  public boolean spellsBlank(String name) {
    return entriesNamed(name).anyMatch(entry -> mayBeBlank(entry.value()));
  }

  /** The names of the members, if it is nothing but an object that is spelt out. */
  public List<String> members() {
    return Stream.ofNullable(expression.tree())
        .flatMap(Optionality::entries)
        .map(Optionality::nameOf)
        .filter(name -> !name.isEmpty())
        .toList();
  }

  /** Whether the author has spelt out an object that it may give. */
  public boolean spellsAnObject() {
    return Stream.ofNullable(expression.tree())
        .flatMap(Optionality::results)
        .anyMatch(result -> result.getKind() == Kind.MAP);
  }

  private Stream<CelExpr.CelMap.Entry> entriesNamed(String name) {
    return Stream.ofNullable(expression.tree())
        .flatMap(Optionality::results)
        .flatMap(Optionality::entries)
        .filter(entry -> name.equals(nameOf(entry)));
  }

  /** Whether it is blank only by a literal, or by an empty argument. A filter may leave nothing. */
  private static boolean losesNothing(CelExpr node) {
    return switch (node.getKind()) {
      case CONSTANT, IDENT -> true;
      case LIST -> node.list().elements().stream().allMatch(Optionality::losesNothing);
      case CALL ->
          switch (node.call().function()) {
            case "_?_:_" -> node.call().args().stream().skip(1).allMatch(Optionality::losesNothing);
            case "dyn", "or", "orValue", "join", "string", "_+_" ->
                Stream.concat(node.call().target().stream(), node.call().args().stream())
                    .allMatch(Optionality::losesNothing);
            default -> false;
          };
      default -> false;
    };
  }

  private static boolean mayBeBlank(CelExpr node) {
    return losesNothing(node)
        && results(node)
            .anyMatch(
                result ->
                    switch (result.getKind()) {
                      case CONSTANT ->
                          result.constant().getKind() == CelConstant.Kind.STRING_VALUE
                              && result.constant().stringValue().isBlank();
                      case LIST ->
                          result.list().elements().stream().anyMatch(Optionality::mayBeBlank);
                      default -> false;
                    });
  }

  private boolean isOptional(CelExpr node) {
    return results(node).anyMatch(this::saysSo);
  }

  private boolean saysSo(CelExpr result) {
    return switch (result.getKind()) {
      case CONSTANT -> result.constant().getKind() == CelConstant.Kind.NULL_VALUE;
      case IDENT -> {
        int slot = Hoisting.slot(result.ident().name());
        yield slot >= 0 && expression.accesses().get(slot).isOptional();
      }
      case LIST ->
          !result.list().optionalIndices().isEmpty()
              || result.list().elements().stream().anyMatch(this::isOptional);
      case SELECT -> isOptional(result.select().operand());
      case CALL ->
          switch (result.call().function()) {
            case "_?._", "_[?_]", "optional.none", "optional.ofNonZeroValue" -> true;
            case "_[_]" -> isOptional(result.call().args().getFirst());
            default -> false;
          };
      default -> false;
    };
  }

  /** The nodes whose value can become that of this one. */
  private static Stream<CelExpr> results(CelExpr node) {
    if (node.getKind() == Kind.COMPREHENSION) {
      return results(node.comprehension().result());
    }
    if (node.getKind() != Kind.CALL) {
      return Stream.of(node);
    }
    List<CelExpr> args = node.call().args();
    return switch (node.call().function()) {
      case "_?_:_" -> args.stream().skip(1).flatMap(Optionality::results);
      case "dyn", "or", "orValue" -> results(args.getLast());
      default -> Stream.of(node);
    };
  }

  private static Stream<CelExpr.CelMap.Entry> entries(CelExpr node) {
    return node.getKind() == Kind.MAP ? node.map().entries().stream() : Stream.empty();
  }

  /** Empty if it is worked out. */
  private static String nameOf(CelExpr.CelMap.Entry entry) {
    CelExpr key = entry.key();
    return key.getKind() == Kind.CONSTANT
            && key.constant().getKind() == CelConstant.Kind.STRING_VALUE
        ? key.constant().stringValue()
        : "";
  }
}
