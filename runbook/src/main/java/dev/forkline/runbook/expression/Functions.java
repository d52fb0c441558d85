package dev.forkline.runbook.expression;

import static dev.cel.common.CelFunctionDecl.newFunctionDeclaration;
import static dev.cel.common.CelOverloadDecl.newGlobalOverload;
import static dev.cel.common.CelOverloadDecl.newMemberOverload;
import static dev.cel.common.types.SimpleType.BOOL;
import static dev.cel.common.types.SimpleType.DOUBLE;
import static dev.cel.common.types.SimpleType.DURATION;
import static dev.cel.common.types.SimpleType.DYN;
import static dev.cel.common.types.SimpleType.INT;
import static dev.cel.common.types.SimpleType.STRING;
import static dev.cel.common.types.SimpleType.TIMESTAMP;

import dev.cel.common.CelFunctionDecl;
import dev.cel.common.types.CelType;
import dev.cel.common.types.ListType;
import dev.cel.runtime.CelFunctionBinding;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.function.DoublePredicate;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The functions that Forkline adds to CEL, and those that it runs in the library's place.
 *
 * <p>The library orders NaN above every integer, compares a 64-bit integer as a rounded fraction,
 * and finds a field "absent" from text. It still checks the types of every call, but the calls
 * listed here are then pointed at our own code.
 */
final class Functions {
  static final String PREFIX = "forkline:";
  static final String HAS = "has";

  /** {@code json.decodeLines(body)}. */
  static final String BODY_LINES = "bodyLines";

  /** Those that order texts. {@link #BY_LETTERS} marks the one that reads no number in them. */
  static final Set<String> ORDERING =
      Set.of("_<_", "_<=_", "_>_", "_>=_", "sort", "@sortByAssociatedKeys");

  static final String BY_LETTERS = "letters:";

  /** {@link #OF_QUOTIENTS} marks the one of each that takes or gives a {@link Quotient}. */
  static final Set<String> TAKING_QUOTIENTS =
      Set.of("_/_", "-_", "math.abs", "math.sign", "double", "int");

  static final String OF_QUOTIENTS = "quotients:";
  static final String DIVIDE_BY_CONSTANT = "divideByConstant";
  static final String DIVIDE_WHOLE = "divideWhole";
  static final String SETTLED = "settled";

  /** Marks a function that takes another's place in the revised dialect. */
  private static final String REVISED = "revised:";

  /** The same for the dialect after it. */
  private static final String SORTING = "sorting:";

  private static final Map<String, CelFunctionBinding> BINDINGS = new LinkedHashMap<>();
  private static final List<CelFunctionDecl> DECLARATIONS = new ArrayList<>();

  static {
    equality("", Equality.ORIGINAL);
    equality(REVISED, Equality.REVISED);
    order("<", order -> order < 0);
    order("<=", order -> order <= 0);
    order(">", order -> order > 0);
    order(">=", order -> order >= 0);
    unary(LoopOrder.FUNCTION, LoopOrder::of);
    unary("reverse", Functions::reverse);

    sorting("", false);
    sorting(BY_LETTERS, true);

    binary(OF_QUOTIENTS + "_/_", Quotient::divide);
    unary(OF_QUOTIENTS + "-_", Quotient::negate);
    unary(OF_QUOTIENTS + "math.abs", Quotient::abs);
    unary(OF_QUOTIENTS + "double", Quotient::toFraction);
    unary(OF_QUOTIENTS + "math.sign", Quotient::sign);
    unary(OF_QUOTIENTS + "int", Quotient::toInteger);
    binary(DIVIDE_BY_CONSTANT, Quotient::divideByConstant);
    binary(DIVIDE_WHOLE, Quotient::divideWhole);
    unary(SETTLED, Quotient::settled);

    binary("_[_]", Selections::require);
    binary("_[?_]", Selections::find);
    binary("_?._", Selections::find);
    binary(HAS, (container, key) -> Selections.find(container, key).isPresent());

    unary(REVISED + "join", items -> Texts.join(list("join", items), ""));
    binary(REVISED + "join", (items, glue) -> Texts.join(list("join", items), glue));
    bind("charAt", 2, TextPieces::charAt);
    for (int operands = 2; operands <= 3; operands++) {
      bind(REVISED + "indexOf", operands, Texts::indexOf);
      bind(REVISED + "lastIndexOf", operands, Texts::lastIndexOf);
      bind("substring", operands, TextPieces::substring);
      bind("split", operands, TextPieces::split);
      bind("replace", operands + 1, TextPieces::replace);
    }
    bind(SORTING + "split", 3, TextPieces::splitFully);
    extreme("math.@max", "math.greatest", 1);
    extreme("math.@min", "math.least", -1);
    rounding("math.ceil", RoundingMode.CEILING);
    rounding("math.floor", RoundingMode.FLOOR);
    rounding("math.round", RoundingMode.HALF_UP);
    rounding("math.trunc", RoundingMode.DOWN);
    test("math.isNaN", Double::isNaN);
    test("math.isInf", Double::isInfinite);
    test("math.isFinite", Double::isFinite);

    unary("double", Conversions::toFraction);
    unary("int", Conversions::toInteger);
    unary("string", Conversions::toText);
    unary("bytes", Conversions::toBytes);
    unary("timestamp", Times::timestamp);
    unary("duration", Times::duration);

    declared("json.decode", DYN, DYN, Conversions::decode);
    declared("json.decodeLines", ListType.create(DYN), DYN, Conversions::decodeLines);
    unary(BODY_LINES, Conversions::decodeBodyLines);
    declared("json.encode", STRING, DYN, Conversions::encode);
    declared("hash.sha256", STRING, DYN, Conversions::sha256);
    binary("floor", Times::floor);
    DECLARATIONS.add(
        newFunctionDeclaration(
            "floor", newMemberOverload("timestamp_floor", TIMESTAMP, TIMESTAMP, DURATION)));
  }

  private Functions() {}

  static Collection<CelFunctionBinding> bindings() {
    return BINDINGS.values();
  }

  static List<CelFunctionDecl> declarations() {
    return DECLARATIONS;
  }

  static ExpressionException misfit(String function) {
    return new ExpressionException("'" + function + "' does not apply to values of these types");
  }

  /** The name of our own code for a call, or null if the library's serves. */
  static @Nullable String find(String function, int operands, Dialect dialect) {
    String sorting = overload(SORTING + function, operands);
    if (dialect == Dialect.SORTING && BINDINGS.containsKey(sorting)) {
      return sorting;
    }
    String revised = overload(REVISED + function, operands);
    if (dialect != Dialect.ORIGINAL && BINDINGS.containsKey(revised)) {
      return revised;
    }
    return BINDINGS.containsKey(overload(function, operands)) ? overload(function, operands) : null;
  }

  private static String overload(String function, int operands) {
    return PREFIX + function + "/" + operands;
  }

  @SuppressWarnings("Immutable") // Every body is a pure function, which its type cannot say.
  private static void bind(String function, int operands, Function<Object[], Object> body) {
    String id = overload(function, operands);
    BINDINGS.put(
        id, CelFunctionBinding.from(id, Collections.nCopies(operands, Object.class), body::apply));
  }

  private static void unary(String function, UnaryOperator<Object> body) {
    bind(function, 1, operands -> body.apply(operands[0]));
  }

  private static void binary(String function, BinaryOperator<Object> body) {
    bind(function, 2, operands -> body.apply(operands[0], operands[1]));
  }

  private static void declared(
      String function, CelType result, CelType operand, UnaryOperator<Object> body) {
    DECLARATIONS.add(
        newFunctionDeclaration(function, newGlobalOverload(function, result, operand)));
    unary(function, body);
  }

  private static void order(String operator, IntPredicate wanted) {
    String function = "_" + operator + "_";
    binary(function, (a, b) -> DecimalTexts.ordered(operator, a, b, wanted));
    binary(BY_LETTERS + function, (a, b) -> Comparisons.ordered(operator, a, b, wanted));
  }

  private static void sorting(String mark, boolean byLetters) {
    unary(
        mark + "sort",
        items -> Comparisons.sortBy(list("sort", items), list("sort", items), byLetters));
    binary(
        mark + "@sortByAssociatedKeys",
        (items, keys) ->
            Comparisons.sortBy(list("sortBy", items), list("sortBy", keys), byLetters));
  }

  private static void equality(String mark, Equality rules) {
    binary(mark + "_==_", (a, b) -> DecimalTexts.equal(rules, a, b));
    binary(mark + "_!=_", (a, b) -> !DecimalTexts.equal(rules, a, b));
    binary(mark + "@in", (value, container) -> DecimalTexts.contains(rules, container, value));
    unary(
        mark + "distinct",
        items -> DecimalTexts.checkDistinct(rules.distinct(list("distinct", items))));
  }

  private static void extreme(String function, String name, int sign) {
    ofAll(function, values -> Comparisons.extreme(name, values, sign));
    ofAll(REVISED + function, values -> Comparisons.extreme(name, withoutText(name, values), sign));
  }

  private static void ofAll(String function, Function<Collection<?>, Object> body) {
    unary(function, all -> body.apply(all instanceof Collection<?> list ? list : List.of(all)));
    binary(function, (a, b) -> body.apply(List.of(a, b)));
  }

  /** Prometheus gives its samples as text, and by its letters "9" is greater than "120". */
  private static Collection<?> withoutText(String function, Collection<?> values) {
    if (values.stream().anyMatch(String.class::isInstance)) {
      throw new ExpressionException(
          "'" + function + "' does not apply to text; convert it with double() or timestamp()");
    }
    return values;
  }

  /** The library declares this and the tests below for fractions only. */
  private static void rounding(String function, RoundingMode mode) {
    declared(function, DOUBLE, INT, number -> Quotient.round(function, number, mode));
  }

  private static void test(String function, DoublePredicate test) {
    declared(function, BOOL, INT, number -> test.test(Numbers.toFraction(function, number)));
  }

  /** The library's two functions of this name hide each other when the type is not known. */
  private static Object reverse(Object value) {
    return value instanceof String text
        ? new StringBuilder(text).reverse().toString()
        : new ArrayList<>(list("reverse", value)).reversed();
  }

  private static Collection<?> list(String function, Object value) {
    if (value instanceof Collection<?> items) {
      return items;
    }
    throw misfit(function);
  }
}
