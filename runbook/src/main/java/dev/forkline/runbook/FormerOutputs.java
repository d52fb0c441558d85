package dev.forkline.runbook;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.forkline.runbook.expression.BlindComparisons;
import dev.forkline.runbook.expression.Dialect;
import dev.forkline.runbook.expression.Template;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Earlier steps' outputs as their tools' {@code output} gave them in the original dialect, as far
 * as the definitions tell. No leader has the replies themselves.
 */
final class FormerOutputs {
  private FormerOutputs() {}

  /** The scope that this step would have had. */
  static Scope before(Step step, Scope own) {
    Scope former = own.in(Dialect.ORIGINAL);
    for (int index : step.dependencies()) {
      Step earlier = own.runbook().steps().get(index);
      Tool tool = own.toolOf(earlier);
      Endpoint.OnReply output = tool == null ? null : tool.endpoint().output();
      JsonNode view = own.view(index);
      if (output != null && view != null && changes(output.value())) {
        former = former.with(index, ofStep(earlier, output.value(), ScopeBindings.open(view)));
      }
    }
    return former;
  }

  private static boolean changes(Template output) {
    return output instanceof Template.Members(var members)
        ? members.values().stream().anyMatch(FormerOutputs::changes)
        : BlindComparisons.valueOf(output) != null;
  }

  private static JsonNode ofStep(Step step, Template output, JsonNode view) {
    Template each =
        step.continuesPerItem() ? new Template.Members(Map.of("output", output)) : output;
    return step.isForEach() ? mapped(view, it -> part(each, it)) : part(output, view);
  }

  private static JsonNode mapped(JsonNode list, UnaryOperator<JsonNode> change) {
    return list.isArray()
        ? JsonNodeFactory.instance.arrayNode().addAll(list.valueStream().map(change).toList())
        : list;
  }

  private static JsonNode part(@Nullable Template template, JsonNode value) {
    if (template == null || value.isNull()) {
      return value; // A step or an item that was skipped, or failed, had no reply.
    }
    if (template instanceof Template.Members(var members) && value.isObject()) {
      ObjectNode copy = JsonNodeFactory.instance.objectNode();
      value.forEachEntry((name, member) -> copy.set(name, part(members.get(name), member)));
      return copy;
    }
    JsonNode former = BlindComparisons.valueOf(template);
    return former == null ? value : former;
  }
}
