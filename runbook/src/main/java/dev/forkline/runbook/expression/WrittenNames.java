package dev.forkline.runbook.expression;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.cel.common.ast.CelConstant;
import dev.cel.common.ast.CelExpr;
import java.util.List;
import java.util.stream.Stream;

/**
 * The names that a template spells out, in YAML or in its expressions' own objects. They come as a
 * value of the template's shape, whose leaves mean nothing unless they are null.
 */
public final class WrittenNames {
  private static final JsonNodeFactory NODES = JsonNodeFactory.instance;
  private static final JsonNode COMPUTED = NODES.booleanNode(true);

  private WrittenNames() {}

  public static JsonNode in(Template template) {
    return switch (template) {
      case Template.Literal(var value) -> value;
      case Template.Text _ -> COMPUTED;
      case Template.Value(var expression) -> {
        CelExpr tree = expression.tree();
        yield tree == null ? COMPUTED : in(tree);
      }
      case Template.Items(var items) ->
          NODES.arrayNode().addAll(items.stream().map(WrittenNames::in).toList());
      case Template.Members(var members) -> {
        ObjectNode object = NODES.objectNode();
        members.forEach((name, member) -> object.set(name, in(member)));
        yield object;
      }
    };
  }

  /**
   * Whether the value at this path may be an object with names that the template does not spell.
   */
  public static boolean comeWithData(Template template, List<String> path) {
    List<String> rest = path.isEmpty() ? path : path.subList(1, path.size());
    return switch (template) {
      case Template.Literal _, Template.Text _ -> false;
      case Template.Value(var expression) -> {
        CelExpr tree = expression.tree();
        yield tree == null || comeWithData(tree, path);
      }
      case Template.Items(var items) ->
          !path.isEmpty() && items.stream().anyMatch(item -> comeWithData(item, rest));
      case Template.Members(var members) -> {
        Template member = path.isEmpty() ? null : members.get(path.getFirst());
        yield member != null && comeWithData(member, rest);
      }
    };
  }

  private static boolean comeWithData(CelExpr node, List<String> path) {
    List<String> rest = path.isEmpty() ? path : path.subList(1, path.size());
    return switch (node.getKind()) {
      case CONSTANT -> false;
      case LIST ->
          !path.isEmpty() && node.list().elements().stream().anyMatch(it -> comeWithData(it, rest));
      case MAP ->
          node.map().entries().stream()
              .anyMatch(
                  entry -> {
                    CelConstant key = entry.key().constantOrDefault();
                    return key.getKind() != CelConstant.Kind.STRING_VALUE
                        || (!path.isEmpty()
                            && key.stringValue().equals(path.getFirst())
                            && comeWithData(entry.value(), rest));
                  });
      case CALL -> {
        List<CelExpr> choices = choices(node.call()).toList();
        yield choices.isEmpty()
            || node.call().target().isPresent()
            || choices.stream().anyMatch(choice -> comeWithData(choice, path));
      }
      case COMPREHENSION -> comeWithData(node.comprehension().result(), path);
      case IDENT, SELECT, STRUCT, NOT_SET -> true;
    };
  }

  private static JsonNode in(CelExpr node) {
    return switch (node.getKind()) {
      case MAP -> {
        ObjectNode object = NODES.objectNode();
        for (var entry : node.map().entries()) {
          CelConstant key = entry.key().constantOrDefault();
          if (key.getKind() == CelConstant.Kind.STRING_VALUE) {
            object.set(key.stringValue(), in(entry.value()));
          }
        }
        yield object;
      }
      case CALL ->
          choices(node.call()).map(WrittenNames::in).reduce(COMPUTED, WrittenNames::either);
      case COMPREHENSION -> in(node.comprehension().result()); // As of cel.bind.
      case CONSTANT, IDENT, SELECT, LIST, STRUCT, NOT_SET -> COMPUTED;
    };
  }

  /** The operands that may be the call's value. */
  private static Stream<CelExpr> choices(CelExpr.CelCall call) {
    return switch (call.function()) {
      case "_?_:_" -> call.args().stream().skip(1);
      case "dyn", "orValue" -> call.args().stream();
      default -> Stream.empty();
    };
  }

  private static JsonNode either(JsonNode one, JsonNode other) {
    if (!(one instanceof ObjectNode both)) {
      return other;
    }
    other.forEachEntry((name, member) -> both.set(name, either(both.path(name), member)));
    return both;
  }
}
