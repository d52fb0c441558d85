package dev.forkline.runbook.model;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.NullNode;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.document.Rendering;
import dev.forkline.runbook.expression.Expression;
import dev.forkline.runbook.expression.ExpressionException;
import dev.forkline.runbook.json.LazyView;
import dev.forkline.runbook.json.Usage;
import dev.forkline.runbook.scope.Formula;
import dev.forkline.runbook.scope.Outline;
import dev.forkline.runbook.scope.Scope;
import dev.forkline.runbook.scope.ScopeBindings;
import dev.forkline.runbook.scope.Standpoint;
import dev.forkline.runbook.scope.Use;
import dev.forkline.runbook.tool.CallLimits;
import dev.forkline.runbook.tool.Tool;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One step of a runbook. */
public final class Step {
  private static final Demand SKIP = new Demand.Skip();

  record Rules(
      boolean continuesOnError,
      boolean continuesOnDoubt,
      long idempotencyWindowMillis,
      @Nullable Poll poll,
      CallLimits.Declared limits,
      @Nullable Undo undo,
      boolean isUndo,
      @Nullable Step hint,
      boolean isHint) {}

  private final int index;
  private final Outline outline;
  private final @Nullable Expression condition;
  private final int[] conditionDependencies;
  private final Action action;
  private final int[] dependencies;
  private final Rules rules;

  /** Only a predictor wants these, so they are found on first use. */
  private volatile @Nullable List<Use> uses;

  Step(
      int index,
      Outline outline,
      @Nullable Expression condition,
      int[] conditionDependencies,
      Action action,
      int[] dependencies,
      Rules rules) {
    this.index = index;
    this.outline = outline;
    this.condition = condition;
    this.conditionDependencies = conditionDependencies;
    this.action = action;
    this.dependencies = dependencies;
    this.rules = rules;
  }

  static Step ofUndo(
      int index,
      Outline outline,
      Action.Call call,
      int[] dependencies,
      CallLimits.Declared limits) {
    return new Step(
        index,
        outline,
        null,
        new int[0],
        call,
        dependencies,
        new Rules(false, false, 0, null, limits, null, true, null, false));
  }

  static Step ofHint(
      int index, Outline outline, Action.Call call, int[] reads, CallLimits.Declared limits) {
    var rules = new Rules(false, false, 0, null, limits, null, false, null, true);
    return new Step(index, outline, null, new int[0], call, reads, rules);
  }

  public int index() {
    return index;
  }

  public String id() {
    String id = outline.ids().get(index);
    return isUndo() ? Undo.PREFIX + id : id;
  }

  /** Whether no block's border lies around only one of the two. */
  public boolean isInListOf(Step other) {
    return standpoint().list.equals(other.standpoint().list);
  }

  public Standpoint standpoint() {
    return outline.standpointOf(index);
  }

  public @Nullable Undo undo() {
    return rules.undo();
  }

  /** Whether it is an {@link Undo#step}. */
  public boolean isUndo() {
    return rules.isUndo();
  }

  /** Itself, and the step of its undo if it has one. */
  public Stream<Step> withUndo() {
    Undo undo = undo();
    return undo == null ? Stream.of(this) : Stream.of(this, undo.step());
  }

  /** Null for a wait, an approval, a signal or an end. */
  public @Nullable String tool() {
    return action instanceof Action.Call call ? call.tool() : null;
  }

  /** The cheaper read whose output is a guess at this one's. It has the same id and index. */
  public @Nullable Step hint() {
    return rules.hint();
  }

  /** Whether it is another step's {@link #hint}. */
  public boolean isHint() {
    return rules.isHint();
  }

  /** Whether it waits for a person. */
  public boolean isApproval() {
    return action instanceof Action.Approval;
  }

  public boolean isSignal() {
    return action instanceof Action.Listen;
  }

  /** Whether it ends the workflow, unless it is skipped. */
  public boolean isEnd() {
    return action instanceof Action.Finish || action instanceof Action.Fail;
  }

  /** Whether it carries on after an item fails, so that its output is a {@link ItemRows}'s. */
  public boolean continuesPerItem() {
    return action instanceof Action.Call call && call.continuesPerItem();
  }

  /** Whether it has a condition, or is in a block that has one. */
  public boolean mayBeSkipped() {
    return condition != null || standpoint().setting.guard() != null;
  }

  public boolean isForEach() {
    return action instanceof Action.Call call && call.forEach() != null;
  }

  /**
   * The earlier steps that any of its expressions read, in order. The caller must not change it.
   */
  public int[] dependencies() {
    return dependencies;
  }

  /**
   * The earlier steps that its condition and those of its blocks read, in order. The caller must
   * not change it.
   */
  public int[] conditionDependencies() {
    return conditionDependencies;
  }

  public boolean continuesOnError() {
    return rules.continuesOnError();
  }

  public boolean continuesOnDoubt() {
    return rules.continuesOnDoubt();
  }

  /** 0 if it has no shared key. */
  public long idempotencyWindowMillis() {
    return rules.idempotencyWindowMillis();
  }

  public @Nullable Poll poll() {
    return rules.poll();
  }

  /** How long it waits for this definition of its tool. */
  public CallLimits limits(Tool tool) {
    return rules.limits().at(tool);
  }

  /** What it asks for in this scope. Never throws. */
  public Demand evaluate(Scope scope) {
    return evaluate(scope, _ -> {});
  }

  /** The same, and shows the arguments of a single call as a tree, which must not be changed. */
  public Demand evaluate(Scope scope, Consumer<JsonNode> onArgs) {
    var bindings = new ScopeBindings(scope, outline, index);
    try {
      if (!runs(bindings)) {
        return SKIP;
      }
      return action instanceof Action.Call call
          ? call.demand(bindings, onArgs)
          : action.demand(bindings);
    } catch (ExpressionException e) {
      return new Demand.Invalid(e.getMessage());
    }
  }

  /**
   * For each call of a resume, an {@link ArgsPattern} of the arguments in any of its runs. It is
   * empty if they cannot be evaluated.
   */
  public List<Json> argsOfAnyRun(Scope scope) {
    return ArgsPattern.common(patternsIn(scope), patternsIn(scope.ofAnotherRun()));
  }

  /** The arguments that read only {@code workflow}. One inside an object has a dotted name. */
  public List<String> argsOfOneRun() {
    return action instanceof Action.Call call ? call.argsOfOneRun() : List.of();
  }

  private List<Json> patternsIn(Scope scope) {
    try {
      return action instanceof Action.Call call
              && call.ofAnyRun().demand(new ScopeBindings(scope, outline, index))
                  instanceof Demand.Calls calls
          ? calls.items().stream()
              .map(it -> ArgsPattern.without(it.args(), scope.workflow()))
              .toList()
          : List.of();
    } catch (ExpressionException e) {
      return List.of();
    }
  }

  /** Whether its blocks run and its own condition holds. It may throw. */
  boolean runs(ScopeBindings bindings) {
    return Formula.holds(isHint() ? null : bindings.place().setting.guard(), bindings)
        && (condition == null || Rendering.truth(condition, bindings));
  }

  /** Whether its condition is false, or null if that cannot be evaluated. */
  public @Nullable Boolean skipped(Scope scope) {
    try {
      return !runs(new ScopeBindings(scope, outline, index));
    } catch (ExpressionException e) {
      return null;
    }
  }

  /**
   * An output of this step, cut down to the parts that anything later reads. Every expression of
   * the runbook gives the same on it as on the whole output, errors included. If it is large, it is
   * a {@link LazyView}.
   */
  public JsonNode view(Json output) {
    Usage usage = usage();
    return usage == null ? NullNode.getInstance() : output.view(usage);
  }

  /** What anything later reads of its output, or null if nothing does. */
  public @Nullable Usage usage() {
    return isUndo() ? null : outline.usage(index);
  }

  /**
   * JSON pointers to what anything later selects of one of its replies. The empty one is the reply
   * itself, and the key {@code *} stands for each item or member.
   *
   * @param row the reply's place in the output of a {@code for_each}, or null for any place
   */
  public List<String> neededOutput(@Nullable Integer row) {
    return NeededParts.of(this, outline, row);
  }

  /** The part of {@link #neededOutput} that {@code on_end} selects. */
  public List<String> neededAtEnd(@Nullable Integer row) {
    return isUndo() ? List.of() : NeededParts.atEnd(this, outline, row);
  }

  /** The part of {@link #neededOutput} that its own undo selects. */
  public List<String> neededByUndo() {
    return NeededParts.ofUndo(this);
  }

  /** What its condition, list and arguments ask of earlier steps. */
  public List<Use> uses() {
    List<Use> known = uses;
    if (known == null) {
      Action.Call call = call();
      known =
          call == null
              ? Use.all(outline, index, condition, null, null, isHint())
              : Use.all(outline, index, condition, call.forEach(), call.args(), isHint());
      uses = known;
    }
    return known;
  }

  public @Nullable Expression condition() {
    return condition;
  }

  public Action action() {
    return action;
  }

  /** Null for a wait, an approval, a signal or an end. */
  public Action.@Nullable Call call() {
    return action instanceof Action.Call call ? call : null;
  }

  @Override
  public String toString() {
    return "step " + id();
  }
}
