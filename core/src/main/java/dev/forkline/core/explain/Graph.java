package dev.forkline.core.explain;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.core.caching.NotEarly;
import dev.forkline.core.state.Program;
import dev.forkline.runbook.document.Field;
import dev.forkline.runbook.layout.WrittenSteps;
import dev.forkline.runbook.model.MarkedValues;
import dev.forkline.runbook.model.Ordering;
import dev.forkline.runbook.model.Runbook;
import dev.forkline.runbook.model.Step;
import dev.forkline.runbook.model.WriteGroup;
import dev.forkline.runbook.tool.Tool;
import dev.forkline.runbook.tool.ToolEffect;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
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
  private final Map<String, String> notEarly;
  private final Map<Step, Set<Step>> sources = new HashMap<>();
  private final Map<Step, List<Step>> guards = new HashMap<>();
  private final Map<String, Tool> tools = new HashMap<>();
  private final @Nullable WhatIf supposed;

  /** {@code notEarly} says, by tool, why a cluster has no evidence to start its GETs early. */
  Graph(Program program, Map<String, String> notEarly) {
    this.notEarly = notEarly;
    this.program = program;
    runbook = Runbook.of(program.runbook());
    steps = runbook.steps();
    written = WrittenSteps.of(program.runbook());
    marked = new MarkedValues(this::tool, steps);
    supposed = null;
  }

  private Graph(Graph asWritten, WhatIf supposed) {
    program = asWritten.program;
    notEarly = asWritten.notEarly;
    runbook = asWritten.runbook;
    written = asWritten.written;
    steps = new ArrayList<>(asWritten.steps);
    this.supposed = supposed;
    marked = asWritten.marked;
    if (supposed instanceof WhatIf.Move(var step, int place)) {
      steps.add(place, steps.remove(step.index()));
    }
  }

  Graph with(WhatIf change) {
    return new Graph(this, change);
  }

  Runbook runbook() {
    return runbook;
  }

  /** One of the runbook's own, as it is written. */
  JsonNode field(String name) {
    return program.runbook().tree().path(name);
  }

  boolean isWrite(Step step) {
    return step.tool() != null && tool(step).effect() == ToolEffect.WRITE;
  }

  boolean declaresAffects(Step write) {
    return tool(write).source().tree().has("affects");
  }

  private List<Step> before(Step step) {
    return steps.subList(0, supposed instanceof WhatIf.Move ? steps.indexOf(step) : step.index());
  }

  List<Step> steps() {
    return steps;
  }

  /** The step as it is written. */
  JsonNode source(Step step) {
    return written.get(step.index()).node();
  }

  @Nullable WriteGroup groupOf(Step step) {
    return supposed instanceof WhatIf.Group(var group) && group.steps().contains(step)
        ? group
        : runbook.groupOf(step);
  }

  Tool tool(Step step) {
    return tools.computeIfAbsent(
        requireNonNull(step.tool()), name -> Tool.of(requireNonNull(program.tools().get(name))));
  }

  String kind(Step step) {
    if (step.tool() == null) {
      return step.isEnd()
          ? "end"
          : step.isApproval() ? "approval" : step.isSignal() ? "signal" : "wait";
    }
    return step.poll() != null
        ? "poll"
        : tool(step).effect().name().toLowerCase(Locale.ROOT).replace('_', '-');
  }

  boolean mayStartEarly(Step step) {
    if (supposed instanceof WhatIf.Uncached) {
      return step.tool() != null && tool(step).isPlainRead();
    }
    return Ordering.mayStartEarly(this::tool, step) && !notEarly.containsKey(step.tool());
  }

  /** For a plain read that may not. */
  String whyNotEarly(Step read) {
    return notEarly.getOrDefault(read.tool(), NotEarly.declaredBy(tool(read)).reason());
  }

  /** The steps whose outputs it reads. */
  List<Step> inputs(Step step) {
    return Arrays.stream(step.dependencies()).mapToObj(runbook.steps()::get).toList();
  }

  /** The steps whose outputs its condition reads. */
  List<Step> tested(Step step) {
    return Arrays.stream(step.conditionDependencies()).mapToObj(runbook.steps()::get).toList();
  }

  /** The steps whose outputs it reads, directly or through others. */
  Set<Step> sources(Step step) {
    return sources.computeIfAbsent(step, this::findSources);
  }

  private Set<Step> findSources(Step step) {
    var found = new HashSet<>(inputs(step));
    for (Step earlier : before(step).reversed()) {
      if (found.contains(earlier)) {
        found.addAll(inputs(earlier));
      }
    }
    return found;
  }

  /** The last step that must be confirmed, with all before it, before this one starts. */
  Optional<Step> barrier(Step step) {
    WriteGroup group = groupOf(step);
    return before(group == null ? step : group.steps().getFirst()).reversed().stream()
        .filter(earlier -> !mayStartEarly(step) || holdsBack(earlier, step))
        .findFirst();
  }

  private boolean holdsBack(Step earlier, Step read) {
    boolean harmless = supposed instanceof WhatIf.Harmless(var tool) && tool.equals(earlier.tool());
    return !harmless && !earlier.isEnd() && Ordering.holdsBack(this::tool, earlier, read);
  }

  /** The steps whose outputs say whether an {@code end} comes before this step. */
  List<Step> guards(Step step) {
    return guards.computeIfAbsent(step, this::findGuards);
  }

  private List<Step> findGuards(Step step) {
    return before(step).stream().filter(Step::isEnd).flatMap(end -> tested(end).stream()).toList();
  }

  /** Whether {@code never_guess} covers something that the read takes from the input. */
  boolean isMarked(Step read, Step input) {
    return input.tool() != null
        && read.uses().stream()
            .filter(use -> use.step() == input.index())
            .anyMatch(use -> use.feedsMarkedArgument(tool(read)) || marked.areSentBy(use));
  }
}
