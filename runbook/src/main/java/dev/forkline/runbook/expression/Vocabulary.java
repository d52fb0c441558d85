package dev.forkline.runbook.expression;

import dev.cel.common.ast.CelExpr.ExprKind.Kind;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * The names that a source uses. Both sets are empty if it is not CEL.
 *
 * @param roots those that start a path: variables, and prefixes such as {@code math}
 * @param functions without such a prefix
 */
public record Vocabulary(Set<String> roots, Set<String> functions) {
  public static Vocabulary of(String source) {
    var names = new Vocabulary(new TreeSet<>(), new TreeSet<>());
    Language.nodesOf(source)
        .forEach(
            node -> {
              if (node.getKind() == Kind.IDENT) {
                names.roots.add(node.ident().name().replace(".", ""));
              } else if (node.getKind() == Kind.CALL) {
                names.functions.add(node.call().function().replaceFirst("^\\.", ""));
              }
            });
    return names;
  }

  public boolean hasVariable() {
    return roots.stream().anyMatch(root -> Variable.named(root) != null);
  }

  public boolean callsAny(String... wanted) {
    return Stream.of(wanted).anyMatch(functions::contains);
  }
}
