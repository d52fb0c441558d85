package dev.forkline.core.explain;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import dev.forkline.runbook.lint.StaleTime;
import dev.forkline.runbook.model.Ordering;
import dev.forkline.runbook.model.Step;
import dev.forkline.runbook.model.WriteGroup;
import dev.forkline.runbook.scope.Use;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the changes that would shorten a runbook's wait. Each is weighed by scheduling the runbook
 * with it and without it. Only the author knows whether one is safe, so each names its condition.
 */
final class Adviser {
  /** Each takes a schedule of the whole runbook. */
  private static final int MOST_OF_A_KIND = 8;

  private static final int ITEMS_AT_ONCE = 5;

  /** What the common APIs of models call their input. */
  private static final Set<String> PROMPTS = Set.of("prompt", "messages", "contents");

  private final Graph graph;
  private final Learned learned;
  private final StepCosts costs;
  private final Schedule asWritten;

  Adviser(Graph graph, StepCosts costs) {
    this.graph = graph;
    this.costs = costs;
    learned = costs.learned();
    asWritten = Schedule.likely(graph, costs);
  }

  /** The greatest saving first. */
  List<Suggestion> all() {
    return Stream.of(
            independentWrites().stream().limit(MOST_OF_A_KIND).map(this::together),
            loneWrites().filter(Step::isForEach).limit(MOST_OF_A_KIND).map(this::atOnce),
            undeclaredWriteTools().limit(MOST_OF_A_KIND).map(this::affects),
            loneWrites().filter(this::isLateNotice).limit(MOST_OF_A_KIND).flatMap(this::moveUp),
            Stream.ofNullable(prepare()),
            graph.steps().stream().flatMap(this::neverGuess).limit(MOST_OF_A_KIND))
        .flatMap(kind -> kind)
        .filter(advice -> advice.saves() > 0 || !isWeighed(advice))
        .sorted(Comparator.comparingLong(Suggestion::saves).reversed())
        .toList();
  }

  private static boolean isWeighed(Suggestion advice) {
    return advice.savesMillis() != null || advice.savesCalls() != null;
  }

  private Stream<Step> loneWrites() {
    return graph.steps().stream()
        .filter(step -> graph.isWrite(step) && graph.groupOf(step) == null);
  }

  /** Runs of neighbours, none of which reads another, that are no group yet. */
  private List<List<Step>> independentWrites() {
    var runs = new ArrayList<List<Step>>();
    List<Step> run = new ArrayList<>();
    for (int index = 0; index < graph.steps().size(); ) {
      Step step = graph.steps().get(index);
      WriteGroup group = graph.groupOf(step);
      List<Step> turn = group == null ? List.of(step) : group.steps();
      boolean mayJoin = graph.isWrite(step) && !step.isForEach();
      if (!mayJoin || readsAny(turn, run) || !run.stream().allMatch(step::isInListOf)) {
        runs.add(run);
        run = new ArrayList<>();
      }
      run.addAll(mayJoin ? turn : List.of());
      index += turn.size();
    }
    runs.add(run);
    runs.removeIf(it -> it.size() < 2 || groupOf(it).equals(graph.groupOf(it.getFirst())));
    return runs;
  }

  private boolean readsAny(List<Step> readers, List<Step> sources) {
    return readers.stream().anyMatch(step -> !Collections.disjoint(inputsWithUndos(step), sources));
  }

  private List<Step> inputsWithUndos(Step write) {
    return write.withUndo().flatMap(it -> graph.inputs(it).stream()).toList();
  }

  private static WriteGroup groupOf(List<Step> writes) {
    return new WriteGroup(writes, writes.size());
  }

  private Suggestion together(List<Step> writes) {
    return advice(
        "together",
        writes,
        saving(new WhatIf.Group(groupOf(writes))),
        "Put %s in one together, if their order does not matter. Each is then sent even if another fails."
            .formatted(ids(writes)));
  }

  private Suggestion atOnce(Step write) {
    var group = new WriteGroup(List.of(write), ITEMS_AT_ONCE);
    return advice(
        "at_once",
        List.of(write),
        learned.repeats(write) == null ? null : saving(new WhatIf.Group(group)),
        "Give %s at_once: %d, unless one item at a time is the point."
            .formatted(write.id(), ITEMS_AT_ONCE));
  }

  private Stream<String> undeclaredWriteTools() {
    return graph.steps().stream()
        .filter(step -> graph.isWrite(step) && !graph.declaresAffects(step))
        .map(step -> requireNonNull(step.tool()))
        .distinct();
  }

  private Suggestion affects(String tool) {
    Schedule freed = Schedule.likely(graph.with(new WhatIf.Harmless(tool)), costs);
    List<Step> reads =
        graph.steps().stream()
            .filter(step -> graph.mayStartEarly(step) && freed.endOf(step) < asWritten.endOf(step))
            .toList();
    return advice(
        "affects",
        reads,
        asWritten.time() - freed.time(),
        "Give the tool %s affects, with only the reads whose answers it can change. Without it, it holds back %s."
            .formatted(tool, ids(reads)));
  }

  /** A write that affects no read is taken to tell somebody, who should hear soon. */
  private boolean isLateNotice(Step write) {
    return graph.declaresAffects(write)
        && graph.tool(write).affectedTools().isEmpty()
        && earliestPlace(write) < write.index();
  }

  /** It passes only plain reads that it does not use. */
  private int earliestPlace(Step write) {
    List<Step> inputs = inputsWithUndos(write);
    return write.index()
        - (int)
            graph.steps().subList(0, write.index()).reversed().stream()
                .takeWhile(
                    step ->
                        !Ordering.isBarrier(graph::tool, step)
                            && !inputs.contains(step)
                            && step.isInListOf(write))
                .count();
  }

  private Stream<Suggestion> moveUp(Step write) {
    int place = earliestPlace(write);
    Schedule moved = Schedule.likely(graph.with(new WhatIf.Move(write, place)), costs);
    long sooner = asWritten.endOf(write) - moved.endOf(write);
    long saved = asWritten.time() - moved.time();
    String text =
        "Move %s above %s, which it does not use, and it leaves %s sooner. It is then sent even if a read below it fails."
            .formatted(
                write.id(), ids(graph.steps().subList(place, write.index())), costs.spell(sooner));
    return Stream.of(advice("move_up", List.of(write), saved > 0 ? saved : null, text))
        .filter(_ -> sooner > 0);
  }

  private @Nullable Suggestion prepare() {
    if (!graph.field("lock").isMissingNode() || StaleTime.isIn(graph::tool, graph.runbook())) {
      return null;
    }
    Set<Step> first = prepared(false);
    Set<Step> all = prepared(true);
    boolean needsAll = timeWithout(all) < timeWithout(first);
    Set<Step> best = needsAll ? all : first;
    Set<Step> now =
        graph.field("prepare").asText().equals("all")
            ? all
            : graph.runbook().mayBePrepared() ? first : Set.of();
    return advice(
        "prepare",
        best,
        timeWithout(now) - timeWithout(best),
        "Give the runbook prepare: %s, and its alert route prepare, if the replies to %s may be a minute older than the alert."
            .formatted(needsAll ? "all" : "true", ids(best)));
  }

  private Set<Step> prepared(boolean pastWrites) {
    var reads = new LinkedHashSet<Step>();
    for (Step step : Ordering.preparableSteps(graph::tool, graph.steps(), pastWrites)) {
      if (graph.mayStartEarly(step)
          && graph.barrier(step).isEmpty()
          && reads.containsAll(graph.inputs(step))
          && reads.containsAll(graph.guards(step))) {
        reads.add(step);
      }
    }
    return reads;
  }

  private long timeWithout(Set<Step> prepared) {
    return Schedule.likely(graph, costs.without(prepared)).time();
  }

  private Stream<Suggestion> neverGuess(Step read) {
    return read.uses().stream()
        .filter(use -> isGuessedPrompt(read, use))
        .limit(1)
        .map(
            use ->
                advice(
                    "never_guess",
                    List.of(read),
                    null,
                    "Give the tool %s never_guess: {args: [%s]}. A model's prompt seldom repeats, so guessed calls of %s are paid for and thrown away."
                        .formatted(read.tool(), use.argument(), read.id())));
  }

  private boolean isGuessedPrompt(Step read, Use use) {
    Step source = graph.steps().get(use.step());
    return use.argument() != null
        && PROMPTS.contains(use.argument())
        && read.hint() == null
        && graph.mayStartEarly(read)
        && !graph.isMarked(read, source)
        && !learned.isWellGuessed(read, source);
  }

  private long saving(WhatIf supposed) {
    return asWritten.time() - Schedule.likely(graph.with(supposed), costs).time();
  }

  private Suggestion advice(
      String kind, Collection<Step> steps, @Nullable Long saved, String text) {
    List<String> ids = steps.stream().map(Step::id).toList();
    return new Suggestion(
        kind, ids, text, costs.timed() ? saved : null, costs.timed() ? null : saved);
  }

  private static String ids(Collection<Step> steps) {
    return steps.stream().map(Step::id).collect(joining(", "));
  }
}
