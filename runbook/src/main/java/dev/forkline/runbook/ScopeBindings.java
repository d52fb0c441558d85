package dev.forkline.runbook;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.IntNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.NullNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.forkline.runbook.expression.AccessPath;
import dev.forkline.runbook.expression.Bindings;
import dev.forkline.runbook.expression.Budget;
import dev.forkline.runbook.expression.Dialect;
import dev.forkline.runbook.expression.EvaluationRoom;
import dev.forkline.runbook.expression.ExpressionException;
import dev.forkline.runbook.expression.Variable;
import dev.forkline.runbook.expression.WorkRation;
import dev.forkline.runbook.json.LazyView;
import dev.forkline.runbook.json.Masks;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A scope as an expression sees it from one place in the runbook.
 *
 * @param position how many steps stand before that place
 * @param unknownIsNull whether a step with no output yet reads as null, or is an error
 * @param local the value of {@code item}, {@code output} or {@code failure}, whichever that place
 *     has
 * @param index where {@code item} is in its list
 */
record ScopeBindings(
    Scope scope,
    Outline outline,
    int position,
    boolean unknownIsNull,
    JsonNode local,
    int index,
    Budget budget)
    implements Bindings {

  ScopeBindings(Scope scope, Outline outline, int position) {
    this(
        scope,
        outline,
        outline.readableFrom(position),
        false,
        NullNode.getInstance(),
        0,
        new Budget());
  }

  ScopeBindings with(JsonNode value) {
    return with(value, 0);
  }

  ScopeBindings with(JsonNode item, int at) {
    return new ScopeBindings(scope, outline, position, unknownIsNull, item, at, budget);
  }

  ScopeBindings in(Dialect other) {
    return new ScopeBindings(
        scope.in(other), outline, position, unknownIsNull, local, index, budget);
  }

  @Override
  public JsonNode get(Variable variable) {
    return switch (variable) {
      case INPUT -> scope.runbook().inputs().withNullsForAbsent(open(scope.input()), dialect());
      case WORKFLOW -> scope.workflow();
      case INDEX -> IntNode.valueOf(index);
      case STEPS -> {
        ObjectNode steps = JsonNodeFactory.instance.objectNode();
        for (int step = 0; step < position; step++) {
          steps.set(outline.ids().get(step), budget.hold(view(step)));
        }
        yield steps;
      }
      default -> local;
    };
  }

  @Override
  public @Nullable JsonNode member(Variable variable, String key) {
    return variable == Variable.STEPS ? view(outline.indexOf(key)) : null;
  }

  @Override
  public Dialect dialect() {
    return scope.dialect();
  }

  @Override
  public boolean refusesMisreadings() {
    return scope.isUpgraded();
  }

  @Override
  public boolean quotesMask(AccessPath access) {
    return switch (access.variable()) {
      case FAILURE -> true;
      case STEPS ->
          access.member() == null
              ? hasMaskedErrors()
              : hasMaskedErrors(outline.indexOf(access.member()));
      case ITEM -> hasMaskedErrors();
      default -> false;
    };
  }

  private boolean hasMaskedErrors() {
    return IntStream.range(0, position).anyMatch(this::hasMaskedErrors);
  }

  private boolean hasMaskedErrors(int step) {
    JsonNode rows = outline.hasRows(step) ? scope.view(step) : null;
    return rows != null
        && open(rows).valueStream().anyMatch(row -> Masks.isShownIn(row.path("error")));
  }

  private JsonNode view(int step) {
    JsonNode view = scope.view(step);
    if (view == null && !unknownIsNull) {
      throw new ExpressionException("step \"" + outline.ids().get(step) + "\" has no output yet");
    }
    return view == null ? NullNode.getInstance() : open(view);
  }

  static JsonNode open(JsonNode view) {
    LazyView lazy = LazyView.in(view);
    if (lazy == null) {
      return view;
    }
    if (!lazy.isQuick()) {
      WorkRation.spendHere(lazy.textBytes());
    }
    return lazy.tree(EvaluationRoom::buildHere);
  }
}
