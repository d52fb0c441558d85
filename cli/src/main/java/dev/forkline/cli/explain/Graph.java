package dev.forkline.cli.explain;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.core.state.Program;
import dev.forkline.runbook.Field;
import dev.forkline.runbook.MarkedValues;
import dev.forkline.runbook.Ordering;
import dev.forkline.runbook.Runbook;
import dev.forkline.runbook.Step;
import dev.forkline.runbook.Tool;
import dev.forkline.runbook.WriteGroup;
import dev.forkline.runbook.WrittenSteps;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What keeps each step of a runbook from starting, if only its {@code end} steps are skipped. */
final class Graph {
  private final Program program;
  private final List<Step> steps;
  private final List<Field> written;
  private final Runbook runbook;
  private final MarkedValues marked;

  Graph(Program program) {
    this.program = program;
    runbook = Runbook.of(program.runbook());
    steps = runbook.steps();
    written = WrittenSteps.of(program.runbook());
    marked = new MarkedValues(this::tool, steps);
  }

  List<Step> steps() {
    return steps;
  }

  /** The step as it is written. */
  JsonNode source(Step step) {
    return written.get(step.index()).node();
  }

  @Nullable WriteGroup groupOf(Step step) {
    return runbook.groupOf(step);
  }

  Tool tool(Step step) {
    return Tool.of(requireNonNull(program.tools().get(step.tool())));
  }

  String kind(Step step) {
    if (step.tool() == null) {
      return step.isEnd() ? "end" : step.isApproval() ? "approval" : "wait";
    }
    return step.poll() != null
        ? "poll"
        : tool(step).effect().name().toLowerCase(Locale.ROOT).replace('_', '-');
  }

  boolean mayStartEarly(Step step) {
    return Ordering.mayStartEarly(this::tool, step);
  }

  /** The steps whose outputs it reads. */
  List<Step> inputs(Step step) {
    return Arrays.stream(step.dependencies()).mapToObj(steps::get).toList();
  }

  /** The steps whose outputs it reads, directly or through others. */
  Set<Step> sources(Step step) {
    var found = new HashSet<>(inputs(step));
    for (Step earlier : steps.subList(0, step.index()).reversed()) {
      if (found.contains(earlier)) {
        found.addAll(inputs(earlier));
      }
    }
    return found;
  }

  /** The last step that must be confirmed, with all before it, before this one starts. */
  Optional<Step> barrier(Step step) {
    WriteGroup group = groupOf(step);
    return steps
        .subList(0, (group == null ? step : group.steps().getFirst()).index())
        .reversed()
        .stream()
        .filter(earlier -> !mayStartEarly(step) || holdsBack(earlier, step))
        .findFirst();
  }

  private boolean holdsBack(Step earlier, Step read) {
    return !earlier.isEnd() && Ordering.holdsBack(this::tool, earlier, read);
  }

  /** The steps whose outputs say whether an {@code end} comes before this step. */
  List<Step> guards(Step step) {
    return steps.subList(0, step.index()).stream()
        .filter(Step::isEnd)
        .flatMap(end -> Arrays.stream(end.conditionDependencies()).mapToObj(steps::get))
        .toList();
  }

  /** Whether {@code never_guess} covers something that the read takes from the input. */
  boolean isMarked(Step read, Step input) {
    return input.tool() != null
        && read.uses().stream()
            .filter(use -> use.step() == input.index())
            .anyMatch(use -> use.feedsMarkedArgument(tool(read)) || marked.areSentBy(use));
  }
}
