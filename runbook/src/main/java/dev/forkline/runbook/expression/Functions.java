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

import dev.cel.common.CelAbstractSyntaxTree;
import dev.cel.common.CelFunctionDecl;
import dev.cel.common.CelMutableAst;
import dev.cel.common.ast.CelConstant;
import dev.cel.common.ast.CelExpr.ExprKind.Kind;
import dev.cel.common.ast.CelMutableExpr;
import dev.cel.common.ast.CelMutableExpr.CelMutableCall;
import dev.cel.common.ast.CelMutableExprConverter;
import dev.cel.common.ast.CelReference;
import dev.cel.common.navigation.CelNavigableMutableAst;
import dev.cel.common.types.CelType;
import dev.cel.common.types.ListType;
import dev.cel.runtime.CelFunctionBinding;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BinaryOperator;
import java.util.function.DoublePredicate;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.UnaryOperator;

/**
 * The functions that Forkline adds to CEL, and those that it runs in the library's place.
 *
 * <p>The library orders NaN above every integer, compares a 64-bit integer as a rounded fraction,
 * and finds a field "absent" from text. It still checks the types of every call, but the calls
 * listed here are then pointed at our own code.
 */
final class Functions {
  static final String PREFIX = "forkline:";
  private static final String HAS = "has";

  private static final Map<String, CelFunctionBinding> BINDINGS = new LinkedHashMap<>();
  private static final List<CelFunctionDecl> DECLARATIONS = new ArrayList<>();

  static {
    binary("_==_", Comparisons::equal);
    binary("_!=_", (a, b) -> !Comparisons.equal(a, b));
    binary("@in", (value, container) -> Comparisons.contains(container, value));
    order("<", order -> order < 0);
    order("<=", order -> order <= 0);
    order(">", order -> order > 0);
    order(">=", order -> order >= 0);
    unary("reverse", Functions::reverse);
    unary("distinct", items -> Comparisons.distinct(list("distinct", items)));
    unary("sort", items -> Comparisons.sortBy(list("sort", items), list("sort", items)));
    binary(
        "@sortByAssociatedKeys",
        (items, keys) -> Comparisons.sortBy(list("sortBy", items), list("sortBy", keys)));

    binary("_[_]", Selections::require);
    binary("_[?_]", Selections::find);
    binary("_?._", Selections::find);
    binary(HAS, (container, key) -> Selections.find(container, key).isPresent());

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
    unary("timestamp", Times::timestamp);
    unary("duration", Times::duration);

    declared("json.decode", DYN, DYN, Conversions::decode);
    declared("json.decodeLines", ListType.create(DYN), DYN, Conversions::decodeLines);
    declared("json.encode", STRING, DYN, Conversions::encode);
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

  /** The checked expression, with its calls pointed at these functions. Each node keeps its id. */
  static CelAbstractSyntaxTree link(CelAbstractSyntaxTree checked) {
    CelMutableAst ast = CelMutableAst.fromCelAst(checked);
    var references = new HashMap<>(checked.getReferenceMap());
    List<CelMutableExpr> nodes =
        CelNavigableMutableAst.fromAst(ast).getRoot().allNodes().map(node -> node.expr()).toList();
    long id = nodes.stream().mapToLong(CelMutableExpr::id).max().orElseThrow();
    for (CelMutableExpr node : nodes) {
      if (node.getKind() == Kind.SELECT && node.select().testOnly()) {
        var key = CelMutableExpr.ofConstant(++id, CelConstant.ofValue(node.select().field()));
        node.setCall(CelMutableCall.create(HAS, node.select().operand(), key));
      }
      if (node.getKind() == Kind.CALL) {
        CelMutableCall call = node.call();
        int operands = call.args().size() + (call.target().isPresent() ? 1 : 0);
        String overload = overload(call.function(), operands);
        if (BINDINGS.containsKey(overload)) {
          call.setFunction(overload);
          references.put(node.id(), CelReference.newBuilder().addOverloadIds(overload).build());
        }
      }
    }
    return CelAbstractSyntaxTree.newCheckedAst(
        CelMutableExprConverter.fromMutableExpr(ast.expr()),
        checked.getSource(),
        references,
        checked.getTypeMap());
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
    binary("_" + operator + "_", (a, b) -> Comparisons.ordered(operator, a, b, wanted));
  }

  private static void extreme(String function, String name, int sign) {
    unary(
        function,
        all ->
            Comparisons.extreme(
                name, all instanceof Collection<?> list ? list : List.of(all), sign));
    binary(function, (a, b) -> Comparisons.extreme(name, List.of(a, b), sign));
  }

  /** The library declares this and the tests below for fractions only. */
  private static void rounding(String function, RoundingMode mode) {
    declared(function, DOUBLE, INT, number -> Numbers.round(function, number, mode));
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
