package dev.forkline.runbook.expression;

import dev.cel.common.CelAbstractSyntaxTree;
import dev.cel.common.ast.CelExpr;
import dev.cel.common.ast.CelExpr.ExprKind.Kind;
import dev.cel.common.navigation.CelNavigableAst;
import dev.forkline.runbook.json.Masks;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Keeps {@link Masked} values from the library's functions. A function that is not listed here gets
 * none, at any depth, so a new one can only be too strict.
 */
final class MaskWatch {
  /**
   * They only move a value, or else they are our own and refuse the masked values that they read.
   */
  private static final Set<String> CARRIERS =
      Set.of(
          "_?_:_",
          "dyn",
          "or",
          "orValue",
          "value",
          "hasValue",
          "optional.of",
          "optional.unwrap",
          "_==_",
          "_!=_",
          "@in");

  /** They look at a list or an object, but not into its members. */
  private static final Set<String> SHALLOW =
      Set.of(
          "size",
          "type",
          "_+_",
          "_[_]",
          "_[?_]",
          "_?._",
          "slice",
          "reverse",
          "flatten",
          "first",
          "last",
          "optional.ofNonZeroValue",
          "@sortByAssociatedKeys");

  /** They put a text into another, and take nothing out of it. */
  private static final Set<String> QUOTERS =
      Set.of("join", "format", "string", "json.encode", "strings.quote");

  private final Set<Long> takenApart = new HashSet<>();
  private final Set<Long> read = new HashSet<>();
  private final Set<Long> readWithin = new HashSet<>();

  MaskWatch(CelAbstractSyntaxTree ast) {
    CelNavigableAst.fromAst(ast).getRoot().allNodes().forEach(node -> classify(node.expr()));
  }

  private void classify(CelExpr node) {
    if (node.getKind() == Kind.MAP) {
      node.map().entries().forEach(entry -> read.add(entry.key().id()));
    } else if (node.getKind() == Kind.CALL && !CARRIERS.contains(node.call().function())) {
      Set<Long> operands = SHALLOW.contains(node.call().function()) ? read : readWithin;
      List<Long> ids =
          Stream.concat(node.call().target().stream(), node.call().args().stream())
              .map(CelExpr::id)
              .toList();
      operands.addAll(ids);
      if (!SHALLOW.contains(node.call().function()) && !QUOTERS.contains(node.call().function())) {
        takenApart.addAll(ids);
      }
    }
  }

  /** Throws if this node's value is about to be read, and is masked. */
  void check(CelExpr node, Object value) {
    if (value instanceof Masked && read.contains(node.id())) {
      throw Masked.refusal();
    }
    if (readWithin.contains(node.id())) {
      Masked.refuseWithin(value);
    }
  }

  /** An error that shows a mask may be told to a person, but nothing may be worked out from it. */
  void checkQuotation(CelExpr node, Object value) {
    if (value instanceof String text
        && takenApart.contains(node.id())
        && text.contains(Masks.TEXT)) {
      throw Masked.refusal();
    }
  }
}
