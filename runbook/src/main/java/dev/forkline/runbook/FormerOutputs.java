package dev.forkline.runbook;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.forkline.runbook.expression.BlindComparisons;
import dev.forkline.runbook.expression.Dialect;
import dev.forkline.runbook.expression.Template;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Earlier steps' outputs as their tools' {@code output} gives them in the other dialect, as far as
 * the definitions tell. No leader has the replies themselves.
 */
final class FormerOutputs {
  private static final int MAX_SCOPES = 32;

  /** Gives a part of a tool's {@code output} another value, or null to leave it. */
  private interface Change extends Function<Template, @Nullable JsonNode> {}

  /** A part of a step's output, and what else the revised dialect can make of it. */
  private record Part(Step step, Template output, Template template, List<JsonNode> values) {}

  /** A scope in which only the parts before {@code next} have been changed. */
  private record Variant(Scope scope, int next) {}

  private FormerOutputs() {}

  /** The scope that this step would have had. */
  static Scope before(Step step, Scope own) {
    Scope former = own.in(Dialect.ORIGINAL);
    for (int index : step.dependencies()) {
      Step earlier = own.runbook().steps().get(index);
      Template output = outputOf(earlier, own);
      if (output != null && leaves(output).anyMatch(it -> BlindComparisons.valueOf(it) != null)) {
        former = changed(former, earlier, output, BlindComparisons::valueOf);
      }
    }
    return former;
  }

  /**
   * The scopes that this step of the original dialect may have had in the revised one. Those with
   * the fewest changes come first.
   */
  static List<Scope> after(Step step, Scope own) {
    List<Part> parts = partsReadBy(step, own);
    var variants = new ArrayList<>(List.of(new Variant(own.in(Dialect.REVISED), 0)));
    for (int from = 0; from < variants.size(); from++) {
      Variant base = variants.get(from);
      for (int place = base.next(); place < parts.size(); place++) {
        Part part = parts.get(place);
        for (int i = 0; i < part.values().size() && variants.size() < MAX_SCOPES; i++) {
          JsonNode value = part.values().get(i);
          Change change = it -> it.equals(part.template()) ? value : null;
          Scope scope = changed(base.scope(), part.step(), part.output(), change);
          variants.add(new Variant(scope, place + 1));
        }
      }
    }
    return variants.stream().map(Variant::scope).toList();
  }

  private static List<Part> partsReadBy(Step step, Scope own) {
    var parts = new ArrayList<Part>();
    for (int index : step.dependencies()) {
      Step earlier = own.runbook().steps().get(index);
      Template output = outputOf(earlier, own);
      if (output != null) {
        leaves(output)
            .map(it -> new Part(earlier, output, it, BlindComparisons.alternativesTo(it)))
            .filter(it -> !it.values().isEmpty())
            .forEach(parts::add);
      }
    }
    return parts;
  }

  /** Null unless the step has a value, which its tool's {@code output} has shaped. */
  private static @Nullable Template outputOf(Step step, Scope scope) {
    Tool tool = scope.toolOf(step);
    Endpoint.OnReply output = tool == null ? null : tool.endpoint().output();
    return output == null || scope.view(step.index()) == null ? null : output.value();
  }

  private static Stream<Template> leaves(Template output) {
    return output instanceof Template.Members(var members)
        ? members.values().stream().flatMap(FormerOutputs::leaves)
        : Stream.of(output);
  }

  private static Scope changed(Scope scope, Step step, Template output, Change change) {
    JsonNode view = ScopeBindings.open(requireNonNull(scope.view(step.index())));
    Template each =
        step.continuesPerItem() ? new Template.Members(Map.of("output", output)) : output;
    return scope.with(
        step.index(),
        step.isForEach() ? mapped(view, it -> part(each, it, change)) : part(output, view, change));
  }

  private static JsonNode mapped(JsonNode list, UnaryOperator<JsonNode> change) {
    return list.isArray()
        ? JsonNodeFactory.instance.arrayNode().addAll(list.valueStream().map(change).toList())
        : list;
  }

  private static JsonNode part(@Nullable Template template, JsonNode value, Change change) {
    if (template == null || value.isNull()) {
      return value; // A step or an item that was skipped, or failed, had no reply.
    }
    if (template instanceof Template.Members(var members) && value.isObject()) {
      ObjectNode copy = JsonNodeFactory.instance.objectNode();
      value.forEachEntry((name, member) -> copy.set(name, part(members.get(name), member, change)));
      return copy;
    }
    return requireNonNullElse(change.apply(template), value);
  }
}
