package dev.forkline.core.explain;

import dev.forkline.runbook.model.Step;
import dev.forkline.runbook.tool.Tool;
import dev.forkline.runbook.tool.ToolEffect;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Says what keeps a runbook from going faster, and what would help. */
record Bottlenecks(Graph graph, Learned learned) {

  List<String> all() {
    return graph.steps().stream()
        .filter(step -> step.tool() != null && graph.tool(step).effect() != ToolEffect.WRITE)
        .flatMap(
            read ->
                Stream.concat(
                    graph.mayStartEarly(read)
                        ? Stream.of(barrier(read), inputs(read), limits(graph.tool(read)))
                            .flatMap(each -> each)
                        : late(read),
                    poll(read)))
        .distinct()
        .toList();
  }

  private Stream<String> late(Step read) {
    Tool tool = graph.tool(read);
    String why =
        tool.isPlainRead()
            ? "may be behind a cache: %s. If it is not, give it uncached: true"
                .formatted(graph.whyNotEarly(read))
            : tool.effect() == ToolEffect.LIVE_READ ? "is a live-read" : "has fresh_for: 0s";
    return read.index() == 0
        ? Stream.empty()
        : Stream.of("%s waits for its turn, because %s %s.".formatted(read.id(), read.tool(), why));
  }

  private Stream<String> barrier(Step read) {
    return graph.barrier(read).stream()
        .map(
            barrier ->
                "%s cannot start before the %s %s ends."
                        .formatted(read.id(), graph.kind(barrier), barrier.id())
                    + remedy(barrier, read));
  }

  /** None if the runbook itself shows that the order is meant. A wait has no other purpose. */
  private String remedy(Step barrier, Step read) {
    Set<Step> sources = graph.sources(read);
    if (sources.contains(barrier) || graph.kind(barrier).equals("wait")) {
      return "";
    }
    if (graph.kind(barrier).equals("write")) {
      return " If %s cannot change what %s answers, say so with affects."
          .formatted(barrier.tool(), read.tool());
    }
    // A read that shares a source with a poll, such as a job's id, fetches what the poll waits for.
    boolean related =
        sources.stream().anyMatch(source -> source.index() > barrier.index())
            || (barrier.poll() != null && !Collections.disjoint(sources, graph.sources(barrier)));
    return related ? "" : " If its answer does not depend on that step, move it up.";
  }

  private Stream<String> poll(Step read) {
    if (read.poll() == null) {
      return Stream.empty();
    }
    Learned.Repeats seen = learned.repeats(read);
    String cost =
        seen == null
            ? "Each call after the first adds a pause of"
            : String.format(
                Locale.ROOT,
                "It has taken %.1f calls and %d ms on average, with pauses of",
                seen.calls(),
                seen.millis());
    return Stream.of(
        "%s polls, and no guess shortens that. %s %d ms."
            .formatted(read.id(), cost, read.poll().everyMillis()));
  }

  private Stream<String> inputs(Step read) {
    int barrier = graph.barrier(read).map(Step::index).orElse(-1);
    return graph.inputs(read).stream()
        .filter(input -> input.index() > barrier)
        .flatMap(input -> Stream.ofNullable(input(read, input)));
  }

  private @Nullable String input(Step read, Step input) {
    if (graph.isMarked(read, input)) {
      return "%s needs the real output of %s, because of never_guess."
          .formatted(read.id(), input.id());
    }
    String uses = Learned.uses(read, input);
    Double accuracy = learned.accuracy(input, uses);
    if (accuracy == null || accuracy >= Learned.GOOD_ACCURACY) {
      return null;
    }
    return "%s rests on %s, whose first guess is right %d%% of the time. Guesses come from earlier workflows, so they miss what is new each time, such as a generated id or a measurement. It uses: %s"
        .formatted(read.id(), input.id(), Math.round(100 * accuracy), uses);
  }

  private Stream<String> limits(Tool tool) {
    List<String> reasons = learned.throttles(tool.name());
    return reasons.isEmpty()
        ? Stream.empty()
        : Stream.of(
            "Guessing at %s is held back now: %s"
                .formatted(tool.name(), String.join(" ", reasons)));
  }
}
