package dev.forkline.runbook.scope;

import static java.util.Objects.requireNonNull;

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
 * @param unknownIsNull whether a step with no output yet reads as null, or is an error
 * @param local the value of {@code item}, {@code output} or {@code failure}, whichever that place
 *     has
 * @param index where {@code item} is in its list, or else the round's number
 * @param shared null unless the runbook has blocks
 */
public record ScopeBindings(
    Scope scope,
    Standpoint place,
    boolean unknownIsNull,
    JsonNode local,
    int index,
    Budget budget,
    @Nullable RenderedValues shared)
    implements Bindings {

  public ScopeBindings(Scope scope, Outline outline, int position) {
    this(scope, outline.standpointOf(position));
  }

  public ScopeBindings(Scope scope, Standpoint place) {
    this(
        scope,
        place,
        false,
        NullNode.getInstance(),
        place.list.round,
        new Budget(),
        place.outline.hasBlocks() ? new RenderedValues(false) : null);
  }

  /** For a test of one output, which does not ask whether that step's blocks run. */
  static ScopeBindings ofQuestion(Scope scope, Standpoint place) {
    return new ScopeBindings(
        scope,
        place,
        false,
        NullNode.getInstance(),
        place.list.round,
        new Budget(),
        new RenderedValues(true));
  }

  public ScopeBindings forNotice(JsonNode failure) {
    return new ScopeBindings(scope, place, true, failure, index, budget, shared);
  }

  public ScopeBindings with(JsonNode value) {
    return with(value, index);
  }

  public ScopeBindings with(JsonNode item, int at) {
    return new ScopeBindings(scope, place, unknownIsNull, item, at, budget, shared);
  }

  public ScopeBindings in(Dialect other) {
    return new ScopeBindings(scope.in(other), place, unknownIsNull, local, index, budget, shared);
  }

  /** The same evaluation, where it works out a block's expression. */
  ScopeBindings at(Standpoint other) {
    return new ScopeBindings(scope, other, unknownIsNull, local, other.list.round, budget, shared);
  }

  RenderedValues workings() {
    return requireNonNull(shared);
  }

  /** How many steps can be read. */
  public int position() {
    return place.position;
  }

  @Override
  public JsonNode follow(AccessPath access) {
    Formula formula = place.formulaOf(access);
    return formula == null ? Bindings.super.follow(access) : follow(access, formula);
  }

  @Override
  public JsonNode followForKey(AccessPath access) {
    return (shared == null ? this : using(shared.forKey())).follow(access);
  }

  ScopeBindings using(RenderedValues other) {
    return new ScopeBindings(scope, place, unknownIsNull, local, index, budget, other);
  }

  /** With this as the value of the path's variable. */
  JsonNode follow(AccessPath access, Formula variable) {
    Bindings value = _ -> variable.valueIn(this);
    return value.follow(access);
  }

  @Override
  public JsonNode get(Variable variable) {
    return switch (variable) {
      case INPUT -> scope.outline().inputs().withNullsForAbsent(open(scope.input()), dialect());
      case WORKFLOW -> scope.workflow();
      case INDEX -> IntNode.valueOf(index);
      case STEPS -> {
        ObjectNode steps = JsonNodeFactory.instance.objectNode();
        for (int step = 0; step < position(); step++) {
          steps.set(place.outline.ids().get(step), budget.hold(view(step)));
        }
        yield steps;
      }
      default -> local;
    };
  }

  @Override
  public @Nullable JsonNode member(Variable variable, String key) {
    return variable == Variable.STEPS ? view(place.outline.indexOf(key)) : null;
  }

  @Override
  public Dialect dialect() {
    return scope.dialect();
  }

  @Override
  public boolean quotesMask(AccessPath access) {
    Formula formula = place.formulaOf(access);
    if (formula != null) {
      return formula.carries.stream().anyMatch(this::hasMaskedErrors);
    }
    return switch (access.variable()) {
      case FAILURE -> true;
      case STEPS ->
          access.member() == null
              ? hasMaskedErrors()
              : hasMaskedErrors(place.outline.indexOf(access.member()));
      case ITEM -> hasMaskedErrors();
      default -> false;
    };
  }

  private boolean hasMaskedErrors() {
    return IntStream.range(0, position()).anyMatch(this::hasMaskedErrors);
  }

  private boolean hasMaskedErrors(int step) {
    JsonNode rows = place.outline.hasRows(step) ? scope.view(step) : null;
    return rows != null
        && open(rows).valueStream().anyMatch(row -> Masks.isShownIn(row.path("error")));
  }

  public JsonNode view(int step) {
    JsonNode view = scope.view(step);
    if (view == null && !unknownIsNull) {
      throw new ExpressionException(
          "step \"" + place.outline.ids().get(step) + "\" has no output yet");
    }
    return view == null ? NullNode.getInstance() : open(view);
  }

  public static JsonNode open(JsonNode view) {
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
