package dev.forkline.runbook.expression;

import com.fasterxml.jackson.databind.JsonNode;
import dev.cel.common.ast.CelConstant;
import dev.cel.common.ast.CelExpr;
import dev.cel.common.values.NullValue;
import dev.forkline.runbook.json.Masks;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.LongBinaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates the commonest expressions without the library, whose set-up costs several times their
 * work: tests of scalars, and sums of them.
 *
 * <p>It has no errors of its own. At anything but a plain answer it gives up, and the library
 * starts afresh. It charges what the library's run would, since a budget is part of the meaning.
 */
final class Shortcut {
  /** Null stands for giving up. */
  private interface Part {
    @Nullable Object valueIn(Run run);
  }

  private static final class Run {
    final Bindings bindings;
    long cost;

    Run(Bindings bindings) {
      this.bindings = bindings;
    }

    @Nullable Object valueOf(Part part) {
      Object value = part.valueIn(this);
      charge(value);
      return value;
    }

    private void charge(@Nullable Object value) {
      cost += WorkCosts.ELEMENT + (value instanceof String text ? text.length() : 0);
      if (value instanceof Optional<?> maybe && maybe.isPresent()) {
        charge(maybe.get());
      }
    }
  }

  private final Part root;

  private Shortcut(Part root) {
    this.root = root;
  }

  /** Null if the expression has a part that only the library knows. */
  static @Nullable Shortcut of(Hoisting hoisting) {
    Part root = compile(hoisting.rewritten().getExpr(), hoisting.accesses());
    return root == null ? null : new Shortcut(root);
  }

  /** Null if it gives up. Nothing has then been charged. */
  @Nullable Object evaluate(Bindings bindings) {
    var run = new Run(bindings);
    Object value;
    try {
      value = run.valueOf(root);
    } catch (ExpressionException | ArithmeticException forTheLibraryToJudge) {
      return null;
    }
    return value != null && bindings.budget().trySpending(run.cost) ? value : null;
  }

  private static @Nullable Part compile(CelExpr node, List<AccessPath> slots) {
    return switch (node.getKind()) {
      case CONSTANT -> constant(node.constant());
      case IDENT -> {
        int slot = Hoisting.slot(node.ident().name());
        yield slot < 0 ? null : read(slots.get(slot));
      }
      case CALL -> call(node.call(), slots);
      case SELECT, LIST, MAP, STRUCT, COMPREHENSION, NOT_SET -> null;
    };
  }

  private static @Nullable Part constant(CelConstant constant) {
    Object value =
        switch (constant.getKind()) {
          case NULL_VALUE -> NullValue.NULL_VALUE;
          case BOOLEAN_VALUE -> constant.booleanValue();
          case INT64_VALUE -> constant.int64Value();
          case DOUBLE_VALUE -> constant.doubleValue();
          case STRING_VALUE -> constant.stringValue();
          default -> null;
        };
    return value == null || showsMask(value) ? null : _ -> value;
  }

  private static boolean showsMask(@Nullable Object value) {
    return value instanceof String text && text.contains(Masks.TEXT);
  }

  private static Part read(AccessPath access) {
    return run -> {
      JsonNode end = run.bindings.follow(access);
      boolean plain =
          switch (access.purpose()) {
            case VALUE -> !end.isContainerNode() && !showsMask(end.textValue());
            case SIZE -> end.isArray();
            case NULLNESS, PRESENCE -> true;
          };
      return plain ? Expression.operand(access, end) : null;
    };
  }

  private static @Nullable Part call(CelExpr.CelCall call, List<AccessPath> slots) {
    var operands = new ArrayList<Part>();
    for (CelExpr operand : Stream.concat(call.target().stream(), call.args().stream()).toList()) {
      Part part = compile(operand, slots);
      if (part == null) {
        return null;
      }
      operands.add(part);
    }
    return switch (operands.size()) {
      case 1 -> unary(call.function(), operands.getFirst());
      case 2 -> binary(call.function(), operands.getFirst(), operands.getLast());
      default ->
          call.function().equals("_?_:_")
              ? choice(operands.get(0), operands.get(1), operands.get(2))
              : null;
    };
  }

  private static @Nullable Part unary(String function, Part operand) {
    return switch (function) {
      case "dyn" -> apply(operand, value -> value);
      case "!_" -> apply(operand, value -> value instanceof Boolean truth ? (Object) !truth : null);
      case "int" -> apply(operand, Conversions::toInteger);
      case "double" -> apply(operand, Conversions::toFraction);
      case "string" -> apply(operand, Conversions::toText);
      case "size" -> run -> sizeOfList(run, operand);
      default -> null;
    };
  }

  /** A list that is read for its size has blanks for items. */
  private static @Nullable Object sizeOfList(Run run, Part operand) {
    if (!(run.valueOf(operand) instanceof List<?> blanks)) {
      return null;
    }
    run.cost += (1L + WorkCosts.ELEMENT) * blanks.size();
    return (long) blanks.size();
  }

  private static @Nullable Part binary(String function, Part a, Part b) {
    return switch (function) {
      case "_&&_" -> junction(a, b, false);
      case "_||_" -> junction(a, b, true);
      case "_==_" -> equality(a, b, true);
      case "_!=_" -> equality(a, b, false);
      case "_<_" -> order(a, b, order -> order < 0);
      case "_<=_" -> order(a, b, order -> order <= 0);
      case "_>_" -> order(a, b, order -> order > 0);
      case "_>=_" -> order(a, b, order -> order >= 0);
      case "_+_" -> arithmetic(a, b, Math::addExact);
      case "_-_" -> arithmetic(a, b, Math::subtractExact);
      case "_*_" -> arithmetic(a, b, Math::multiplyExact);
      default -> null;
    };
  }

  private static Part choice(Part test, Part yes, Part no) {
    return run -> run.valueOf(test) instanceof Boolean truth ? run.valueOf(truth ? yes : no) : null;
  }

  private static Part junction(Part a, Part b, boolean decisive) {
    return run -> {
      if (!(run.valueOf(a) instanceof Boolean first)) {
        return null;
      }
      return first == decisive ? first : run.valueOf(b) instanceof Boolean second ? second : null;
    };
  }

  private static Part equality(Part a, Part b, boolean wanted) {
    return run -> {
      Object x = run.valueOf(a);
      Object y = run.valueOf(b);
      if (x == null || y == null) {
        return null;
      }
      Equality rules =
          run.bindings.dialect() != Dialect.ORIGINAL ? Equality.REVISED : Equality.ORIGINAL;
      boolean equal = rules.equal(x, y);
      return !equal && rules.equalAsNumbers(x, y) ? null : (Object) (equal == wanted);
    };
  }

  private static Part order(Part a, Part b, IntPredicate wanted) {
    return apply(
        a,
        b,
        (x, y) ->
            Numbers.isNumber(x) && Numbers.isNumber(y)
                ? (Object) Comparisons.ordered("", x, y, wanted)
                : null);
  }

  private static Part arithmetic(Part a, Part b, LongBinaryOperator operator) {
    return apply(
        a,
        b,
        (x, y) ->
            x instanceof Long m && y instanceof Long n
                ? (Object) operator.applyAsLong(m, n)
                : null);
  }

  private static Part apply(Part operand, Function<Object, @Nullable Object> function) {
    return run -> {
      Object value = run.valueOf(operand);
      return value == null ? null : function.apply(value);
    };
  }

  private static Part apply(Part a, Part b, BiFunction<Object, Object, @Nullable Object> function) {
    return run -> {
      Object x = run.valueOf(a);
      Object y = run.valueOf(b);
      return x == null || y == null ? null : function.apply(x, y);
    };
  }
}
