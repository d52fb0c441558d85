package dev.forkline.runbook.expression;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import dev.cel.common.CelAbstractSyntaxTree;
import dev.cel.common.ast.CelExpr;
import dev.cel.common.navigation.CelNavigableAst;
import dev.cel.common.navigation.CelNavigableExpr;
import dev.cel.common.types.SimpleType;
import dev.cel.parser.CelUnparserFactory;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Like {@link Questions}, for an expression that may reach a step under another name, as through a
 * block's input. A test is named as if it were written out, so that two spellings are one question.
 * One serves every round that has its expression.
 */
public final class IndirectQuestions {
  /** What stands behind an expression's paths in one place. */
  public interface Sources {
    int NO_STEP = -1;
    int SEVERAL = -2;

    /** The one step whose output gives this value, or one of the constants. */
    int stepOf(AccessPath access);

    /** The same only for the same value, in all of a runbook. */
    String nameOf(AccessPath access);
  }

  /** A largest test that reads one step. */
  public record Test(int step, String name, Expression expression) {}

  /** {@code paths} are those that are in no test. */
  public record Found(List<Test> tests, List<AccessPath> paths) {}

  private final CelAbstractSyntaxTree ast;
  private final Hoisting hoisting;
  private final Branch root;

  IndirectQuestions(Expression expression) {
    ast = Language.check(expression.source());
    hoisting = new Hoisting(ast, expression.lists());
    root = new Branch(CelNavigableAst.fromAst(ast).getRoot(), false);
  }

  public static Found in(Expression expression, Sources sources) {
    if (expression.isPath()) {
      return new Found(List.of(), expression.accesses());
    }
    var found = new Found(new ArrayList<>(), new ArrayList<>());
    expression.indirectQuestions().root.split(sources, found);
    return found;
  }

  private final class Branch {
    final @Nullable AccessPath path;
    final List<Branch> children;

    /** The paths in it. */
    final List<Branch> leaves;

    final boolean isTruth;
    final boolean joins;
    final Supplier<String> text;
    final Supplier<Expression> compiled;

    Branch(CelNavigableExpr node, boolean inLoop) {
      boolean loops = inLoop || node.getKind() == CelExpr.ExprKind.Kind.COMPREHENSION;
      path = hoisting.at(node.id());
      children =
          path != null ? List.of() : node.children().map(it -> new Branch(it, loops)).toList();
      leaves =
          path != null
              ? List.of(this)
              : children.stream().flatMap(it -> it.leaves.stream()).toList();
      isTruth = !inLoop && ast.getType(node.id()).equals(Optional.of(SimpleType.BOOL));
      joins = List.of("_&&_", "_||_").contains(node.expr().callOrDefault().function());
      CelExpr part = node.expr();
      Supplier<CelAbstractSyntaxTree> tree =
          () ->
              CelAbstractSyntaxTree.newCheckedAst(
                  part, ast.getSource(), ast.getReferenceMap(), ast.getTypeMap());
      text = Suppliers.memoize(() -> CelUnparserFactory.newUnparser().unparse(tree.get()));
      compiled =
          Suppliers.memoize(
              () -> new Expression(text.get(), new Hoisting(tree.get(), hoisting.lists())));
    }

    void split(Sources sources, Found found) {
      int step = isTruth ? stepIn(sources) : Sources.SEVERAL;
      // In index == 0 || x, only x is a test.
      if (step >= 0
          && !(joins
              && children.stream().anyMatch(side -> side.stepIn(sources) == Sources.NO_STEP))) {
        found.tests().add(new Test(step, nameIn(sources), compiled.get()));
      } else if (path == null) {
        children.forEach(child -> child.split(sources, found));
      } else {
        found.paths().add(path);
      }
    }

    int stepIn(Sources sources) {
      int step = Sources.NO_STEP;
      for (int at = 0; at < leaves.size() && step != Sources.SEVERAL; at++) {
        AccessPath access = requireNonNull(leaves.get(at).path);
        int own = isOfAnItem(access) ? Sources.SEVERAL : sources.stepOf(access);
        if (own != Sources.NO_STEP && own != step) {
          step = step == Sources.NO_STEP ? own : Sources.SEVERAL;
        }
      }
      return step;
    }

    /** The library prints a macro from its source, so names are replaced in the text. */
    String nameIn(Sources sources) {
      var names =
          new TreeMap<String, String>(Comparator.reverseOrder()); // A path before its start.
      for (Branch leaf : leaves) {
        AccessPath access = requireNonNull(leaf.path);
        String name = sources.nameOf(access);
        names.put(
            leaf.text.get(),
            access.purpose() == AccessPath.Purpose.PRESENCE ? "has(" + name + ")" : name);
      }
      return Pattern.compile(
              names.keySet().stream().map(Pattern::quote).collect(Collectors.joining("|")))
          .matcher(text.get())
          .replaceAll(found -> Matcher.quoteReplacement(requireNonNull(names.get(found.group()))));
    }
  }

  private boolean isOfAnItem(AccessPath access) {
    return access.variable() == Variable.ITEM
        || (access.variable() == Variable.INDEX && !hoisting.lists().indexIsRound());
  }
}
