package dev.forkline.runbook;

import dev.forkline.runbook.expression.Variable;
import dev.forkline.runbook.json.Usage;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;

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

  public MarkedValues(Function<Step, Tool> tools, List<Step> steps) {
    this.tools = tools;
    this.steps = steps;
    for (Step step : steps) {
      Action.Call call = step.call();
      fed.set(
          step.index(),
          call != null
              && Arrays.stream(step.dependencies())
                  .anyMatch(source -> feed(call, steps.get(source))));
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
    return fed.get(step.index());
  }

  /** Whether a step would send on a marked value that it gets by this use. */
  public boolean areSentBy(Use use) {
    return !use.inCondition() && areIn(steps.get(use.step()), use.usage());
  }

  private boolean feed(Action.Call call, Step source) {
    return areIn(source, Usage.whole())
        && call.expressions()
            .flatMap(each -> each.accesses().stream())
            .filter(access -> access.variable() == Variable.STEPS)
            .flatMap(access -> Stream.ofNullable(access.usage().part(source.id())))
            .anyMatch(parts -> areIn(source, parts));
  }
}
