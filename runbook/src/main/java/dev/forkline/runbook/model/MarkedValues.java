package dev.forkline.runbook.model;

import dev.forkline.runbook.expression.AccessPath;
import dev.forkline.runbook.expression.Variable;
import dev.forkline.runbook.json.Usage;
import dev.forkline.runbook.scope.Formula;
import dev.forkline.runbook.scope.Standpoint;
import dev.forkline.runbook.scope.Use;
import dev.forkline.runbook.tool.Tool;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.function.Function;

/**
 * Follows the outputs that tools mark {@code never_guess} through one runbook. The rows of a {@link
 * ItemRows} hold them one level down. A step that is fed one may repeat it anywhere: in its reply,
 * its items and its errors.
 *
 * <p>Make a new one when a tool may have been redefined.
 */
public final class MarkedValues {
  private final Function<Step, Tool> tools;
  private final List<Step> steps;
  private final BitSet fed = new BitSet();
  private final BitSet fedHints = new BitSet();

  public MarkedValues(Function<Step, Tool> tools, List<Step> steps) {
    this.tools = tools;
    this.steps = steps;
    for (Step step : steps) {
      fed.set(step.index(), reach(step));
      Step hint = step.hint();
      fedHints.set(step.index(), hint != null && reach(hint));
    }
  }

  /** Whether these parts of a step's output may hold a marked value. */
  public boolean areIn(Step step, Usage parts) {
    if (step.tool() == null) {
      return false;
    }
    if (!step.continuesPerItem()) {
      return isMarked(step, parts);
    }
    Collection<Usage> rows = parts.isWhole() ? List.of(Usage.whole()) : parts.parts().values();
    return rows.stream().anyMatch(row -> areInRow(step, row));
  }

  private boolean areInRow(Step step, Usage row) {
    Usage output = row.part("output");
    // An error may quote the reply or the arguments.
    boolean error = row.part("error") != null;
    return (output != null && isMarked(step, output))
        || (error && isMarked(step, Usage.whole()))
        || (row.part("item") != null && feed(step));
  }

  private boolean isMarked(Step step, Usage parts) {
    Tool tool = tools.apply(step);
    return feed(step)
        || (!tool.allowsGuessAt(Usage.whole()) && !tool.allowsGuessAt(keptWith(parts)));
  }

  /** To give the size of an object or a text, all of it is kept. */
  private static Usage keptWith(Usage usage) {
    return usage.isWhole()
        ? Usage.whole()
        : usage.parts().entrySet().stream()
            .map(part -> keptWith(part.getValue()).under(part.getKey()))
            .reduce(Usage.kind(), Usage::and);
  }

  /** Whether a marked value may reach a step's list or its arguments. */
  public boolean feed(Step step) {
    return (step.isHint() ? fedHints : fed).get(step.index());
  }

  /** Whether a step would send on a marked value that it gets by this use. */
  public boolean areSentBy(Use use) {
    return !use.inCondition() && areIn(steps.get(use.step()), use.usage());
  }

  private boolean reach(Step step) {
    Action.Call call = step.call();
    List<Step> sources =
        Arrays.stream(step.dependencies())
            .mapToObj(steps::get)
            .filter(source -> areIn(source, Usage.whole()))
            .toList();
    return call != null
        && !sources.isEmpty()
        && call.expressions()
            .flatMap(each -> each.accesses().stream())
            .anyMatch(access -> areReadBy(access, step.standpoint(), sources));
  }

  /** In a runbook with blocks, a path stands for a formula, and its names are not the steps'. */
  private boolean areReadBy(AccessPath access, Standpoint place, List<Step> sources) {
    Formula formula = place.formulaOf(access);
    if (formula != null) {
      return formula
          .madeOf(Formula.StepOutput.class)
          .anyMatch(output -> areIn(steps.get(output.step), output.read.usage()));
    }
    return access.variable() == Variable.STEPS
        && sources.stream()
            .anyMatch(
                source -> {
                  Usage parts = access.usage().part(source.id());
                  return parts != null && areIn(source, parts);
                });
  }
}
