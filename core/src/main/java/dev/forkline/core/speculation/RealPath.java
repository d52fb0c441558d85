package dev.forkline.core.speculation;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.NullNode;
import dev.forkline.core.speculation.Planner.Want;
import dev.forkline.runbook.model.Demand;
import dev.forkline.runbook.model.Ordering;
import dev.forkline.runbook.model.Step;
import dev.forkline.runbook.scope.Scope;
import dev.forkline.runbook.tool.Tool;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** What real results alone say about the steps ahead of a workflow's turn. */
final class RealPath {
  /** Bounds the work of one plan, and the reads that one workflow has open. */
  private static final int MAX_STEPS_AHEAD = 256;

  private final Outlook outlook;
  private final Function<Step, Tool> tools;
  private final List<Step> steps;
  private final @Nullable Demand[] demands;
  private final boolean[] isBarrier;
  private Scope scope;
  private int end;

  /** Stands for the early results, and is replaced when one is voided. */
  private Object premises = new Object();

  RealPath(Outlook outlook) {
    this.outlook = outlook;
    tools = outlook::tool;
    steps = outlook.runbook().steps();
    demands = new @Nullable Demand[steps.size()];
    isBarrier = new boolean[demands.length];
    for (Step step : steps) {
      isBarrier[step.index()] = Ordering.isBarrier(tools, step);
    }
    scope = outlook.scope();
  }

  /** Takes in the results that have landed, and returns the sure reads that have none yet. */
  List<Want> advance() {
    return advance(outlook.turn() + 1, demands.length);
  }

  /** The same, for the steps from {@code first} up to {@code limit}. */
  List<Want> advance(int first, int limit) {
    var wants = new ArrayList<Want>();
    var barriers = new ArrayList<Step>();
    int turn = outlook.turn();
    end = Math.min(limit, turn + MAX_STEPS_AHEAD);
    for (int index = turn; index < end; index++) {
      if (index >= first && scope.view(index) == null) {
        follow(steps.get(index), barriers, wants);
      }
      if (isBarrier[index] && !isSkipped(index)) {
        barriers.add(steps.get(index));
      }
    }
    return wants;
  }

  private void follow(Step step, List<Step> barriers, List<Want> wants) {
    Demand demand = demand(step);
    if (demand instanceof Demand.Skip) {
      scope = scope.with(step.index(), NullNode.getInstance());
    } else if (demand instanceof Demand.Invalid) {
      fail(step);
    } else if (demand instanceof Demand.Finish) {
      end = step.index();
    } else if (demand instanceof Demand.Calls calls && mayPass(barriers, step)) {
      var result = Result.of(outlook, step, calls, scope);
      if (result.view() != null) {
        scope = scope.with(step.index(), result.view());
      } else if (result.failed()) {
        fail(step);
      } else {
        want(step, calls, wants);
      }
    }
  }

  private void want(Step step, Demand.Calls calls, List<Want> wants) {
    outlook.versions(step, calls.items()).forEach(it -> wants.add(new Want(it, true, null)));
  }

  private void fail(Step step) {
    if (step.continuesOnError()) {
      scope = scope.with(step.index(), NullNode.getInstance());
    } else {
      end = step.index();
    }
  }

  /** What a step asks for; null while that depends on a result that has not landed. */
  @Nullable Demand demand(Step step) {
    if (demands[step.index()] == null) {
      if (knows(step.dependencies())) {
        Scope known = scope;
        demands[step.index()] =
            outlook.workOut(step, premises, Demand.class, () -> step.evaluate(known));
      } else if (knows(step.conditionDependencies()) && Boolean.TRUE.equals(step.skipped(scope))) {
        demands[step.index()] = new Demand.Skip();
      }
    }
    return demands[step.index()];
  }

  private boolean knows(int[] sources) {
    for (int step : sources) {
      if (scope.view(step) == null) {
        return false;
      }
    }
    return true;
  }

  /** Whether real results say that a step ahead of the turn is skipped. */
  boolean isSkipped(int step) {
    return demands[step] instanceof Demand.Skip;
  }

  /** Takes in a step that has just been confirmed; false if that voids an early result. */
  boolean confirm(Step step) {
    JsonNode confirmed = requireNonNull(outlook.scope().view(step.index()));
    JsonNode early = scope.view(step.index());
    demands[step.index()] = null;
    if (early == null) {
      scope = scope.withNext(confirmed);
    } else if (early.equals(confirmed)) {
      scope = scope.confirmingNext(confirmed);
    } else {
      // The early result had grown too old, and the tool has since changed its answer.
      scope = outlook.scope();
      Arrays.fill(demands, null);
      premises = new Object();
      return false;
    }
    return true;
  }

  /** The confirmed steps' views, and those of later steps that rest on no guess. */
  Scope scope() {
    return scope;
  }

  /** The first step that is too far ahead, or that a sure end keeps the workflow from. */
  int end() {
    return end;
  }

  /** Whether a step may be called now, although these barriers before it have not finished. */
  private boolean mayPass(List<Step> barriers, Step step) {
    if (!Ordering.mayStartEarly(tools, step)) {
      return false;
    }
    for (Step barrier : barriers) {
      if (Ordering.holdsBack(tools, barrier, step)) {
        return false;
      }
    }
    return true;
  }
}
