package dev.forkline.runbook;

import dev.forkline.runbook.json.Usage;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/**
 * Follows the outputs that tools mark {@code never_guess} through one runbook. The rows of a {@link
 * ItemRows} hold them one level down, and copy them from other steps as items and in errors.
 *
 * <p>It remembers what it has found, so make a new one when a tool may have been redefined.
 */
public final class MarkedValues {
  private final Function<Step, Tool> tools;
  private final List<Step> steps;
  private final Map<Step, Boolean> fed = new HashMap<>();

  public MarkedValues(Function<Step, Tool> tools, List<Step> steps) {
    this.tools = tools;
    this.steps = steps;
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
        || ((error || row.part("item") != null) && feed(step));
  }

  private boolean isMarked(Step step, Usage parts) {
    Tool tool = tools.apply(step);
    return !tool.allowsGuessAt(Usage.whole()) && !tool.allowsGuessAt(keptWith(parts));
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
    Boolean known = fed.get(step);
    if (known == null) {
      known = Arrays.stream(step.dependencies()).anyMatch(source -> feed(step, source));
      fed.put(step, known);
    }
    return known;
  }

  private boolean feed(Step step, int source) {
    Step from = steps.get(source);
    if (!areIn(from, Usage.whole())) {
      return false;
    }
    List<Use> uses = step.uses().stream().filter(use -> use.step() == source).toList();
    return uses.isEmpty()
        || uses.stream().anyMatch(use -> !use.inCondition() && areIn(from, use.usage()));
  }
}
