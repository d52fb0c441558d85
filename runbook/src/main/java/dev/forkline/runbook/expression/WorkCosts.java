package dev.forkline.runbook.expression;

import dev.cel.common.CelAbstractSyntaxTree;
import dev.cel.common.ast.CelExpr;
import dev.cel.common.ast.CelExpr.ExprKind.Kind;
import dev.cel.common.navigation.CelNavigableAst;
import dev.cel.common.values.CelByteString;
import dev.cel.runtime.CelEvaluationListener;
import dev.forkline.runbook.Limits;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the work of one expression costs its {@link Budget}.
 *
 * <p>Each intermediate value is charged by its size, and a function that can cost the product of
 * its operands is charged before it runs.
 */
public final class WorkCosts {
  /** What one element costs, beside one for each character. */
  public static final int ELEMENT = 16;

  private static final Set<String> REGEXES = Set.of("matches", "regex.extract", "regex.extractAll");
  private static final Set<String> PRODUCTS =
      Set.of(
          "replace", "join", "split", "contains", "indexOf", "lastIndexOf", "duration", "format");

  /** Of a text or of bytes, these make a value that is no shorter. */
  private static final Set<String> COPYING =
      Set.of("reverse", "lowerAscii", "upperAscii", "strings.quote", "bytes", "base64.encode");

  /** These make an object of each item of a list, all at once. */
  private static final Set<String> UNPACKING =
      Set.of("_+_", "sort", "distinct", "reverse", "slice");

  /** No value this deep can be kept, and a much deeper one would overflow a stack that walks it. */
  private static final int MAX_DEPTH = 2 * Limits.MAX_JSON_DEPTH;

  /**
   * Nodes that hand on a loop's range or its growing list, which would be counted again, and the
   * objects of which {@code has} looks at one key.
   */
  private final Set<Long> free = new HashSet<>();

  /** The operands of the functions that are {@link #COPYING}. */
  private final Set<Long> copied = new HashSet<>();

  /** Those of the functions that are {@link #UNPACKING}. */
  private final Set<Long> unpacked = new HashSet<>();

  /** The call that each operand of one of the {@link #PRODUCTS} or {@link #REGEXES} belongs to. */
  private final Map<Long, Product> products = new HashMap<>();

  /**
   * {@code regex} is a constant pattern, which the library compiles with the expression and never
   * evaluates.
   */
  private record Product(String function, List<Long> operands, @Nullable String regex) {}

  WorkCosts(CelAbstractSyntaxTree ast) {
    CelNavigableAst.fromAst(ast)
        .getRoot()
        .allNodes()
        .map(node -> node.expr())
        .forEach(this::classify);
  }

  private static void noteOperands(CelExpr node, Set<String> functions, Set<Long> operands) {
    if (node.getKind() == Kind.CALL && functions.contains(node.call().function())) {
      PartRunner.operandsOf(node.call()).forEach(operand -> operands.add(operand.id()));
    }
  }

  private void classify(CelExpr node) {
    noteOperands(node, COPYING, copied);
    noteOperands(node, UNPACKING, unpacked);
    if (node.getKind() == Kind.COMPREHENSION) {
      isAccumulator(node.comprehension().loopStep(), node.comprehension().accuVar());
      free.add(LoopOrder.callOf(node.id()));
    } else if (node.getKind() == Kind.SELECT && node.select().testOnly()) {
      free.add(node.select().operand().id());
    } else if (node.getKind() == Kind.CALL
        && (PRODUCTS.contains(node.call().function())
            || REGEXES.contains(node.call().function()))) {
      List<Long> operands =
          Stream.concat(node.call().target().stream(), node.call().args().stream())
              .map(CelExpr::id)
              .toList();
      if (operands.size() > 1 || node.call().function().equals("duration")) {
        String regex = constantRegex(node.call());
        var product =
            new Product(
                node.call().function(), regex == null ? operands : operands.subList(0, 1), regex);
        product.operands().forEach(id -> products.put(id, product));
      }
    }
  }

  private static @Nullable String constantRegex(CelExpr.CelCall call) {
    CelExpr last = call.args().getLast();
    if (!REGEXES.contains(call.function()) || last.getKind() != Kind.CONSTANT) {
      return null;
    }
    String regex = last.constant().stringValue();
    Regexes.check(regex);
    if (ELEMENT * Regexes.instructions(regex) > Limits.MAX_EXPRESSION_COST) {
      throw new ExpressionException("its regular expression repeats too much");
    }
    return regex;
  }

  private boolean isAccumulator(CelExpr node, String name) {
    boolean found = node.getKind() == Kind.IDENT && node.ident().name().equals(name);
    if (node.getKind() == Kind.CALL) {
      for (CelExpr arg : node.call().args()) {
        found |= isAccumulator(arg, name);
      }
    }
    if (found) {
      free.add(node.id());
    }
    return found;
  }

  /** The account of one evaluation. */
  final class Meter implements CelEvaluationListener {
    private final Map<Long, Object> operands = new HashMap<>();
    private final Budget budget;

    Meter(Budget budget) {
      this.budget = budget;
    }

    @Override
    public void callback(CelExpr node, Object value) {
      if (free.contains(node.id())) {
        return;
      }
      charge(value, 0);
      takeRoomToUse(node.id(), value);
      Product product = products.get(node.id());
      if (product != null) {
        operands.put(node.id(), value);
        if (product.operands().getLast() == node.id()) {
          List<Object> values =
              product.operands().stream()
                  .map(id -> Objects.requireNonNullElse(operands.remove(id), ""))
                  .toList();
          budget.spendOnSearch(cost(product, values));
          long least = SizeEstimate.leastCostOf(product.function(), values);
          budget.foresee(least);
          budget.handleText(product.function().equals("split") ? 0 : least);
        }
      }
    }

    private void takeRoomToUse(long node, Object value) {
      if (value instanceof Collection<?> items) {
        budget.unpack(unpacked.contains(node) ? items.size() : 0);
      } else if (copied.contains(node)) {
        budget.foreseeText(length(value));
      } else {
        budget.handleText(length(value));
      }
    }

    private static long cost(Product call, List<Object> values) {
      long[] sizes = values.stream().mapToLong(Meter::length).toArray();
      Object pattern = call.regex() == null ? values.getLast() : call.regex();
      if (REGEXES.contains(call.function()) && pattern instanceof String regex) {
        if (call.regex() == null) {
          Regexes.check(regex);
        }
        long instructions = Regexes.instructions(regex);
        return (call.regex() == null ? ELEMENT * instructions : 0)
            + sizes[0] * Math.min(instructions, Language.MAX_REGEX_INSTRUCTIONS) / 8;
      }
      return switch (call.function()) {
        case "duration" ->
            sizes[0] * sizes[0] / ELEMENT; // Its parser copies the rest at each unit.
        case "format" -> 0;
        case "join" -> sizes[0] * sizes[1];
        case "replace" ->
            sizes[0] * sizes[1] / ELEMENT + (sizes[0] / Math.max(1, sizes[1]) + 1) * sizes[2];
        default -> sizes[0] * sizes[1] / ELEMENT;
      };
    }

    private static long length(Object value) {
      return switch (value) {
        case String text -> text.length();
        case CelByteString bytes -> bytes.size();
        case Collection<?> items -> items.size();
        default -> 0;
      };
    }

    private void charge(Object value, int depth) {
      budget.spend(ELEMENT + length(value));
      if (depth > MAX_DEPTH) {
        throw new ExpressionException(
            "it builds a value that is nested more than " + Limits.MAX_JSON_DEPTH + " levels deep");
      }
      switch (value) {
        case Collection<?> items -> items.forEach(item -> charge(item, depth + 1));
        case Map<?, ?> map -> {
          map.keySet().forEach(key -> charge(key, depth + 1));
          map.values().forEach(member -> charge(member, depth + 1));
        }
        case Optional<?> optional -> optional.ifPresent(held -> charge(held, depth + 1));
        default -> {}
      }
    }
  }
}
