package dev.forkline.runbook.expression;

import dev.cel.checker.CelChecker;
import dev.cel.checker.CelCheckerBuilder;
import dev.cel.checker.CelCheckerLibrary;
import dev.cel.checker.CelStandardDeclarations;
import dev.cel.common.CelAbstractSyntaxTree;
import dev.cel.common.CelFunctionDecl;
import dev.cel.common.CelOptions;
import dev.cel.common.CelVarDecl;
import dev.cel.common.ast.CelExpr.ExprKind.Kind;
import dev.cel.common.navigation.CelNavigableAst;
import dev.cel.common.types.SimpleType;
import dev.cel.compiler.CelCompilerFactory;
import dev.cel.compiler.CelCompilerLibrary;
import dev.cel.extensions.CelExtensionLibrary;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Type checkers that know only the functions which an expression calls. CEL declares all that a
 * checker knows afresh for each check, and that was most of the cost of a runbook's first run.
 */
final class Checkers {
  /** Past this many, it starts afresh. */
  private static final int MAX_KEPT = 512;

  private final CelOptions options;
  private final List<CelCompilerLibrary> libraries;
  private final List<CelFunctionDecl> own;
  private final Map<Set<String>, CelChecker> byCalls = new ConcurrentHashMap<>();

  Checkers(CelOptions options, List<CelCompilerLibrary> libraries, List<CelFunctionDecl> own) {
    this.options = options;
    this.libraries = libraries;
    this.own = own;
  }

  /** It has every overload of each function that is called, so what it accepts it types in full. */
  CelChecker forCallsOf(CelAbstractSyntaxTree parsed) {
    Set<String> calls =
        CelNavigableAst.fromAst(parsed)
            .getRoot()
            .allNodes()
            .filter(node -> node.getKind() == Kind.CALL)
            .map(node -> lastWord(node.expr().call().function()))
            .collect(Collectors.toSet());
    if (byCalls.size() >= MAX_KEPT) {
      byCalls.clear();
    }
    return byCalls.computeIfAbsent(calls, _ -> build(name -> calls.contains(lastWord(name))));
  }

  /** Until it is checked, {@code math.ceil(x)} is a call of {@code ceil} on {@code math}. */
  private static String lastWord(String function) {
    return function.substring(function.lastIndexOf('.') + 1);
  }

  private CelChecker build(Predicate<String> isCalled) {
    CelStandardDeclarations standard =
        CelStandardDeclarations.newBuilder()
            .filterFunctions((function, _) -> isCalled.test(function.functionName()))
            .build();
    CelCheckerBuilder checker =
        CelCompilerFactory.standardCelCheckerBuilder()
            .setOptions(options)
            .setStandardEnvironmentEnabled(false)
            .setStandardDeclarations(standard)
            .addFunctionDeclarations(own.stream().filter(it -> isCalled.test(it.name())).toList());
    for (Variable variable : Variable.values()) {
      checker.addVarDeclarations(CelVarDecl.newVarDeclaration(variable.word(), SimpleType.DYN));
    }
    for (CelCheckerLibrary library : libraries) {
      Collection<CelFunctionDecl> offered = ((CelExtensionLibrary.FeatureSet) library).functions();
      if (offered.stream().map(CelFunctionDecl::name).anyMatch(isCalled)) {
        checker.addLibraries(library);
      }
    }
    return checker.build();
  }
}
