package dev.forkline.runbook.expression;

import dev.cel.common.CelAbstractSyntaxTree;
import dev.cel.common.CelFunctionDecl;
import dev.cel.common.CelMutableAst;
import dev.cel.common.CelOptions;
import dev.cel.common.CelOverloadDecl;
import dev.cel.common.CelValidationException;
import dev.cel.common.CelValidationResult;
import dev.cel.common.ast.CelExpr;
import dev.cel.common.ast.CelMutableExpr;
import dev.cel.common.navigation.CelNavigableMutableAst;
import dev.cel.common.types.SimpleType;
import dev.cel.compiler.CelCompiler;
import dev.cel.compiler.CelCompilerBuilder;
import dev.cel.compiler.CelCompilerFactory;
import dev.cel.compiler.CelCompilerLibrary;
import dev.cel.extensions.CelExtensions;
import dev.cel.extensions.CelListsExtensions;
import dev.cel.extensions.CelRegexExtensions;
import dev.cel.parser.CelStandardMacro;
import dev.cel.runtime.CelEvaluationException;
import dev.cel.runtime.CelFunctionBinding;
import dev.cel.runtime.CelFunctionOverload;
import dev.cel.runtime.CelRuntime;
import dev.cel.runtime.CelRuntimeBuilder;
import dev.cel.runtime.CelRuntimeFactory;
import dev.cel.runtime.CelRuntimeLibrary;
import dev.forkline.runbook.Limits;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;

/** Forkline's dialect of CEL: its options, libraries and variables. Set up on first use. */
final class Language {
  static final int MAX_REGEX_INSTRUCTIONS = 2_000;

  private static final CelOptions OPTIONS =
      CelOptions.current()
          .enableHeterogeneousNumericComparisons(true)
          .evaluateCanonicalTypesToNativeValues(true)
          .populateMacroCalls(true)
          .maxExpressionCodePointSize(Limits.MAX_EXPRESSION_CHARS)
          .maxParseRecursionDepth(Limits.MAX_EXPRESSION_DEPTH)
          .comprehensionMaxIterations(Limits.MAX_EXPRESSION_ITERATIONS)
          .maxRegexProgramSize(MAX_REGEX_INSTRUCTIONS)
          .build();

  /** Operators whose operands the checker wants to be of one type, though JSON's need not be. */
  private static final Set<String> STRICTLY_TYPED = Set.of("_==_", "_!=_", "_?_:_", "@in");

  private static final CelCompiler COMPILER;
  private static final CelRuntime RUNTIME;

  private static final Checkers CHECKERS;

  static {
    CelCompilerBuilder compiler =
        CelCompilerFactory.standardCelCompilerBuilder()
            .setOptions(OPTIONS)
            .setStandardMacros(CelStandardMacro.STANDARD_MACROS);
    CelRuntimeBuilder runtime = CelRuntimeFactory.plannerRuntimeBuilder().setOptions(OPTIONS);
    for (Variable variable : Variable.values()) {
      compiler.addVar(variable.word(), SimpleType.DYN);
    }
    for (CelCompilerLibrary library : libraries()) {
      compiler.addLibraries(library);
      if (library instanceof CelRuntimeLibrary functions) {
        runtime.addLibraries(functions);
      }
    }
    var own = new ArrayList<>(List.of(ExtractAll.declaration()));
    runtime.addFunctionBindings(ExtractAll.bindings());
    own.addAll(Functions.declarations());
    runtime.addFunctionBindings(Functions.bindings());
    mixArithmetic(own, runtime, "_+_", (a, b) -> a + b);
    mixArithmetic(own, runtime, "_-_", (a, b) -> a - b);
    mixArithmetic(own, runtime, "_*_", (a, b) -> a * b);
    mixArithmetic(own, runtime, "_/_", (a, b) -> a / b);
    COMPILER = compiler.addFunctionDeclarations(own).build();
    CHECKERS = new Checkers(OPTIONS, libraries(), own);
    RUNTIME = runtime.build();
  }

  private Language() {}

  /** Leaves out lists.range and regex.replace, which can fill the heap in a single call. */
  private static List<CelCompilerLibrary> libraries() {
    return List.of(
        CelExtensions.optional(),
        CelExtensions.strings(),
        CelExtensions.math(),
        CelExtensions.bindings(),
        CelExtensions.encoders(OPTIONS),
        CelExtensions.lists(EnumSet.complementOf(EnumSet.of(CelListsExtensions.Function.RANGE))),
        CelExtensions.regex(CelRegexExtensions.Function.EXTRACT));
  }

  /**
   * Many tools write the fraction 2.0 as 2. In plain CEL, {@code ratio * 100.0} would then fail on
   * just the day when the ratio is whole.
   */
  private static void mixArithmetic(
      List<CelFunctionDecl> declarations,
      CelRuntimeBuilder runtime,
      String operator,
      CelFunctionOverload.Binary<Double, Double> apply) {
    String intFirst = operator + "int_double";
    String intSecond = operator + "double_int";
    declarations.add(
        CelFunctionDecl.newFunctionDeclaration(
            operator,
            CelOverloadDecl.newGlobalOverload(
                intFirst, SimpleType.DOUBLE, SimpleType.INT, SimpleType.DOUBLE),
            CelOverloadDecl.newGlobalOverload(
                intSecond, SimpleType.DOUBLE, SimpleType.DOUBLE, SimpleType.INT)));
    runtime.addFunctionBindings(
        CelFunctionBinding.fromOverloads(
            operator,
            CelFunctionBinding.from(
                intFirst, Long.class, Double.class, (a, b) -> apply.apply(a.doubleValue(), b)),
            CelFunctionBinding.from(
                intSecond, Double.class, Long.class, (a, b) -> apply.apply(a, b.doubleValue()))));
  }

  static CelAbstractSyntaxTree check(String source) {
    try {
      CelAbstractSyntaxTree parsed = COMPILER.parse(source).getAst();
      CelValidationResult checked = CHECKERS.forCallsOf(parsed).check(parsed);
      return (checked.hasError() ? COMPILER.check(loosened(parsed)) : checked).getAst();
    } catch (CelValidationException e) {
      String cause = e.getErrors().getFirst().getMessage();
      throw new ExpressionException(
          cause.replace(" (in container '')", "").replaceAll(" \\(candidates: .*", ""));
    }
  }

  /**
   * Wraps operands in {@code dyn()}, to allow {@code size(x) == 2.0} and {@code ok ? 'a' : null}.
   */
  private static CelAbstractSyntaxTree loosened(CelAbstractSyntaxTree parsed) {
    CelMutableAst ast = CelMutableAst.fromCelAst(parsed);
    List<CelMutableExpr> nodes =
        CelNavigableMutableAst.fromAst(ast).getRoot().allNodes().map(node -> node.expr()).toList();
    long id = nodes.stream().mapToLong(CelMutableExpr::id).max().orElseThrow();
    for (CelMutableExpr node : nodes) {
      if (node.getKind() == CelExpr.ExprKind.Kind.CALL
          && STRICTLY_TYPED.contains(node.call().function())) {
        List<CelMutableExpr> operands = node.call().args();
        for (int i = operands.size() - 2; i < operands.size(); i++) {
          var loose = CelMutableExpr.CelMutableCall.create("dyn", operands.get(i));
          node.call().setArg(i, CelMutableExpr.ofCall(++id, loose));
        }
      }
    }
    return ast.toParsedAst();
  }

  static CelRuntime.Program plan(CelAbstractSyntaxTree checked) {
    try {
      return RUNTIME.createProgram(Functions.link(checked));
    } catch (CelEvaluationException e) {
      throw new ExpressionException(String.valueOf(e.getMessage()));
    }
  }
}
