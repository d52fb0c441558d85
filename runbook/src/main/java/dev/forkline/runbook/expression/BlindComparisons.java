package dev.forkline.runbook.expression;

import static java.util.Objects.requireNonNullElse;
import static java.util.Objects.requireNonNullElseGet;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.BooleanNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.fasterxml.jackson.databind.node.TextNode;
import dev.cel.common.ast.CelConstant;
import dev.cel.common.ast.CelExpr;
import dev.cel.common.ast.CelExpr.ExprKind.Kind;
import dev.cel.common.navigation.CelNavigableExpr;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * In the original dialect no optional equals a constant. So a value that such comparisons decide is
 * known without the reply that it was made from.
 */
public final class BlindComparisons {
  private static final Set<String> COMPARISONS = Set.of("_==_", "_!=_", "@in");
  private static final int MAX_REPLIES = 64;

  /** Stands for a value that is taken from the reply. */
  private static final JsonNode UNKNOWN = TextNode.valueOf("(unknown)");

  private BlindComparisons() {}

  /** What the original dialect gives for every reply, or null if that depends on the reply. */
  public static @Nullable JsonNode valueOf(Template template) {
    Map<Access, JsonNode> absent = absent(template);
    return absent.isEmpty() ? null : render(template, new NoReply(absent, Dialect.ORIGINAL));
  }

  /**
   * What else the revised dialect gives for some reply, if the original gives one value for all.
   * Each optional is tried as absent, and as each constant that something is compared with.
   */
  public static List<JsonNode> alternativesTo(Template template) {
    JsonNode former = valueOf(template);
    if (former == null || former.isBoolean()) {
      return former == null ? List.of() : List.of(BooleanNode.valueOf(!former.booleanValue()));
    }
    List<JsonNode> constants =
        template.expressions().stream().flatMap(BlindComparisons::compared).distinct().toList();
    Map<Access, JsonNode> absent = absent(template);
    List<Map<Access, JsonNode>> replies = List.of(absent);
    for (Access access : absent.keySet()) {
      Stream<Map<Access, JsonNode>> given =
          replies.stream().flatMap(reply -> constants.stream().map(it -> with(reply, access, it)));
      replies = Stream.concat(replies.stream(), given).limit(MAX_REPLIES).toList();
    }
    return replies.stream()
        .map(it -> requireNonNullElse(render(template, new NoReply(it, Dialect.REVISED)), UNKNOWN))
        .filter(it -> !it.equals(former))
        .distinct()
        .toList();
  }

  private static Map<Access, JsonNode> with(
      Map<Access, JsonNode> reply, Access access, JsonNode value) {
    var changed = new LinkedHashMap<>(reply);
    changed.put(access, value);
    return changed;
  }

  /** The optionals that it only compares with constants, each as absent. */
  private static Map<Access, JsonNode> absent(Template template) {
    var blind = new LinkedHashMap<Access, JsonNode>();
    template
        .accesses()
        .filter(BlindComparisons::givesOptional)
        .forEach(access -> blind.put(access, MissingNode.getInstance()));
    template.expressions().stream().flatMap(BlindComparisons::seen).forEach(blind::remove);
    return blind;
  }

  private static @Nullable JsonNode render(Template template, NoReply reply) {
    try {
      return template.render(reply);
    } catch (ExpressionException e) {
      return null;
    }
  }

  /** CEL passes over an error in a part that the result does not depend on. */
  private record NoReply(Map<Access, JsonNode> blind, Dialect dialect) implements Bindings {
    @Override
    public JsonNode get(Variable variable) {
      throw new ExpressionException("it depends on the reply");
    }

    @Override
    public JsonNode follow(Access access) {
      return requireNonNullElseGet(blind.get(access), () -> get(access.variable()));
    }
  }

  /** What it reads in any other place than such a comparison. */
  private static Stream<Access> seen(Expression expression) {
    CelExpr tree = expression.tree();
    if (tree == null) {
      return expression.accesses().stream();
    }
    return CelNavigableExpr.fromExpr(tree)
        .allNodes()
        .filter(node -> slotOf(node.expr()) >= 0)
        .filter(node -> node.parent().filter(it -> comparesWithConstant(it.expr())).isEmpty())
        .map(node -> expression.accesses().get(slotOf(node.expr())));
  }

  private static Stream<JsonNode> compared(Expression expression) {
    CelExpr tree = expression.tree();
    return Stream.ofNullable(tree)
        .flatMap(it -> CelNavigableExpr.fromExpr(it).allNodes())
        .filter(node -> comparesWithConstant(node.expr()))
        .flatMap(CelNavigableExpr::allNodes)
        .filter(node -> node.getKind() == Kind.CONSTANT)
        .map(node -> jsonOf(node.expr().constant()));
  }

  private static JsonNode jsonOf(CelConstant constant) {
    JsonNodeFactory make = JsonNodeFactory.instance;
    return switch (constant.getKind()) {
      case STRING_VALUE -> make.textNode(constant.stringValue());
      case INT64_VALUE -> make.numberNode(constant.int64Value());
      case DOUBLE_VALUE -> make.numberNode(constant.doubleValue());
      case BOOLEAN_VALUE -> make.booleanNode(constant.booleanValue());
      default -> make.nullNode();
    };
  }

  private static boolean givesOptional(Access access) {
    return access.isOptional() && access.purpose() != Access.Purpose.PRESENCE;
  }

  private static int slotOf(CelExpr node) {
    return node.getKind() == Kind.IDENT ? Hoisting.slot(node.ident().name()) : -1;
  }

  private static boolean comparesWithConstant(CelExpr node) {
    if (node.getKind() != Kind.CALL || !COMPARISONS.contains(node.call().function())) {
      return false;
    }
    List<CelExpr> operands = node.call().args();
    return isConstant(operands.getLast())
        || (!node.call().function().equals("@in") && isConstant(operands.getFirst()));
  }

  private static boolean isConstant(CelExpr node) {
    return switch (node.getKind()) {
      case CONSTANT -> true;
      case LIST -> node.list().elements().stream().allMatch(BlindComparisons::isConstant);
      case CALL ->
          node.call().function().equals("dyn") && isConstant(node.call().args().getFirst());
      default -> false;
    };
  }
}
