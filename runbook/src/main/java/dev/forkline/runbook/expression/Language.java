package dev.forkline.runbook.expression;

import com.google.common.base.Suppliers;
import dev.cel.common.CelAbstractSyntaxTree;
import dev.cel.common.CelMutableAst;
import dev.cel.common.CelOptions;
import dev.cel.common.CelValidationException;
import dev.cel.common.CelValidationResult;
import dev.cel.common.ast.CelExpr;
import dev.cel.common.ast.CelMutableExpr;
import dev.cel.common.navigation.CelNavigableAst;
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
import dev.cel.runtime.CelRuntime;
import dev.cel.runtime.CelRuntimeBuilder;
import dev.cel.runtime.CelRuntimeFactory;
import dev.cel.runtime.CelRuntimeLibrary;
import dev.forkline.runbook.Limits;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Forkline's dialect of CEL: its options, libraries and variables. Set up on first use. */
public final class Language {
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
  private static final CelRuntime RUNTIME = runtime(Dialect.REVISED);
  private static final Supplier<CelRuntime> ORIGINAL_RUNTIME =
      Suppliers.memoize(() -> runtime(Dialect.ORIGINAL));

  private static final Checkers CHECKERS;

  static {
    CelCompilerBuilder compiler =
        CelCompilerFactory.standardCelCompilerBuilder()
            .setOptions(OPTIONS)
            .setStandardMacros(CelStandardMacro.STANDARD_MACROS);

    for (Variable variable : Variable.values()) {
      compiler.addVar(variable.word(), SimpleType.DYN);
    }
    compiler.addLibraries(libraries());
    var own = new ArrayList<>(List.of(ExtractAll.declaration()));
    own.addAll(Functions.declarations());
    own.addAll(Arithmetic.declarations());
    COMPILER = compiler.addFunctionDeclarations(own).build();
    CHECKERS = new Checkers(OPTIONS, libraries(), own);
  }

  private Language() {}

  private static CelRuntime runtime(Dialect dialect) {
    CelRuntimeBuilder runtime = CelRuntimeFactory.plannerRuntimeBuilder().setOptions(OPTIONS);
    for (CelCompilerLibrary library : libraries()) {
      if (library instanceof CelRuntimeLibrary functions) {
        runtime.addLibraries(functions);
      }
    }
    runtime.addFunctionBindings(ExtractAll.bindings()).addFunctionBindings(Functions.bindings());
    Arithmetic.bind(runtime, dialect);
    return runtime.build();
  }

  /** Leaves out lists.range and regex.replace, which can fill the heap in a single call. */
  private static List<CelCompilerLibrary> libraries() {
    return List.of(
        CelExtensions.optional(2),
        CelExtensions.strings(),
        CelExtensions.math(2),
        CelExtensions.bindings(),
        CelExtensions.encoders(OPTIONS),
        CelExtensions.lists(EnumSet.complementOf(EnumSet.of(CelListsExtensions.Function.RANGE))),
        CelExtensions.regex(CelRegexExtensions.Function.EXTRACT));
  }

  public static CelAbstractSyntaxTree check(String source) {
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

  /** The parts of a source as it was written, or none if it does not parse. */
  static Stream<CelExpr> nodesOf(String source) {
    try {
      return CelNavigableAst.fromAst(COMPILER.parse(source).getAst())
          .getRoot()
          .allNodes()
          .map(node -> node.expr());
    } catch (CelValidationException e) {
      return Stream.of();
    }
  }

  static CelRuntime.Program plan(CelAbstractSyntaxTree linked, Dialect dialect) {
    try {
      return (dialect != Dialect.ORIGINAL ? RUNTIME : ORIGINAL_RUNTIME.get()).createProgram(linked);
    } catch (CelEvaluationException e) {
      throw new ExpressionException(String.valueOf(e.getMessage()));
    }
  }
}
