package dev.forkline.api.observe;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import dev.forkline.api.http.ApiAnswer;
import dev.forkline.api.http.ApiJson;
import dev.forkline.api.http.ApiRequest;
import dev.forkline.api.http.ProblemException;
import dev.forkline.api.observe.CommitCounts.Tally;
import dev.forkline.coordinator.Coordinator;
import dev.forkline.coordinator.catalog.Level;
import dev.forkline.coordinator.catalog.Namespace;
import dev.forkline.coordinator.peers.PeerQuestion;
import dev.forkline.core.codec.Formats;
import dev.forkline.core.codec.Since;
import dev.forkline.core.explain.Explanation;
import dev.forkline.core.explain.LateReads;
import dev.forkline.core.guard.ToolStatistics;
import dev.forkline.core.speculation.StepStatistics;
import dev.forkline.core.state.Program;
import dev.forkline.runbook.tool.Tool;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What early calls save and cost in one namespace, summed over the coordinators. */
public final class Statistics {
  private static final PeerQuestion<Scope, Report> QUESTION =
      new PeerQuestion<>("statistics", Scope.class, Report.class);
  private static final long TIMEOUT_MILLIS = 2_000;

  record Scope(String namespace) {}

  record Report(
      List<Tally> tallies,
      List<ToolStatistics> guarded,
      @Since(Formats.SECOND) @Nullable List<RepeatedSteps.Total> repeated) {}

  private record View(
      List<String> coordinators,
      List<String> silent,
      List<RunbookRow> runbooks,
      List<ToolRow> tools) {}

  private record RunbookRow(
      String name,
      long completed,
      long failed,
      long cancelled,
      long waitMs,
      long serialMs,
      long savedMs,
      long savedByGuessingMs,
      long calls,
      long guessedCalls,
      long wastedCalls,
      @Nullable Double waste,
      @Nullable Double accuracy,
      List<StepRow> steps,
      List<RepeatedRow> repeatedSteps,
      @Nullable LateReads notEarly) {}

  private record RepeatedRow(String id, long runs, double meanCalls, long meanMs) {
    static RepeatedRow of(RepeatedSteps.Total total) {
      return new RepeatedRow(
          total.name().step(),
          total.runs(),
          (double) total.calls() / total.runs(),
          total.millis() / total.runs());
    }
  }

  private record StepRow(
      String id, long results, double accuracy, long medianMs, List<StepStatistics.Part> parts) {}

  private record ToolRow(
      String name,
      long calls,
      long guessedCalls,
      long savedMs,
      long toolMs,
      @Nullable Integer maxConcurrency,
      @Nullable Double maxRate,
      @Nullable String notEarly,
      @JsonUnwrapped GuardView guard) {}

  private final Coordinator coordinator;

  /** From now on, the node answers the others' questions. */
  public Statistics(Coordinator coordinator, CommitCounts tallies, RepeatedSteps repeated) {
    this.coordinator = coordinator;
    coordinator
        .peers()
        .answer(
            QUESTION,
            scope ->
                CompletableFuture.supplyAsync(
                    () -> report(scope.namespace(), tallies, repeated),
                    Thread::startVirtualThread));
  }

  private Report report(String namespace, CommitCounts tallies, RepeatedSteps steps) {
    List<RepeatedSteps.Total> repeated = steps.in(namespace);
    return new Report(
        tallies.read(level -> level.namespace().equals(namespace)),
        coordinator.toolStatistics().stream()
            .filter(tool -> tool.tool().namespace().equals(namespace))
            .toList(),
        repeated.isEmpty() ? null : repeated);
  }

  public ApiAnswer show(ApiRequest apiRequest) {
    return ApiAnswer.ok(view(apiRequest));
  }

  /** What {@code forkline explain} says of the path's runbook. */
  public ApiAnswer explain(ApiRequest apiRequest) {
    String name = apiRequest.path("name");
    View view = view(apiRequest);
    Program program = coordinator.catalog().program(apiRequest.namespace(), name);
    if (program == null) {
      throw ProblemException.missing("runbook " + name);
    }
    return ApiAnswer.ok(Explanation.of(program, ApiJson.tree(view)));
  }

  private View view(ApiRequest apiRequest) {
    String namespace = apiRequest.namespace();
    Namespace defined = apiRequest.definitions();
    Map<String, Report> reports =
        coordinator.peers().askAll(QUESTION, new Scope(namespace), TIMEOUT_MILLIS).join();
    Map<Level, Tally> sums =
        reports.values().stream()
            .flatMap(report -> report.tallies().stream())
            .collect(Collectors.toMap(Tally::level, tally -> tally, Tally::plus));
    Function<Level, Tally> sum = level -> sums.getOrDefault(level, new Tally(level, Map.of()));
    Map<String, List<ToolStatistics>> guarded =
        reports.values().stream()
            .flatMap(report -> report.guarded().stream())
            .collect(Collectors.groupingBy(tool -> tool.tool().name()));
    // Predictors share what they learn, so this node's already speaks for the cluster.
    Map<String, List<StepStatistics>> learned =
        coordinator.speculator().statistics(namespace).stream()
            .collect(Collectors.groupingBy(StepStatistics::runbook));
    Map<String, Map<String, RepeatedSteps.Total>> repeated =
        reports.values().stream()
            .flatMap(report -> Stream.ofNullable(report.repeated()).flatMap(List::stream))
            .collect(
                Collectors.groupingBy(
                    total -> total.name().runbook(),
                    Collectors.toMap(
                        total -> total.name().step(),
                        total -> total,
                        RepeatedSteps.Total::plus,
                        TreeMap::new)));
    var late = new NotEarlyReads(coordinator, namespace);
    return new View(
        reports.keySet().stream().sorted().toList(),
        coordinator.members().stream().filter(id -> !reports.containsKey(id)).sorted().toList(),
        defined.runbooks().keySet().stream()
            .sorted()
            .map(
                name ->
                    runbook(
                        sum.apply(Level.runbook(namespace, name)),
                        learned.getOrDefault(name, List.of()),
                        repeated.getOrDefault(name, Map.of()).values(),
                        late.of(name)))
            .toList(),
        new TreeMap<>(defined.tools())
            .entrySet().stream()
                .map(
                    tool ->
                        tool(
                            sum.apply(Level.tool(namespace, tool.getKey())),
                            Tool.of(tool.getValue().current().source()),
                            guarded.getOrDefault(tool.getKey(), List.of()),
                            late))
                .toList());
  }

  private static RunbookRow runbook(
      Tally tally,
      List<StepStatistics> steps,
      Collection<RepeatedSteps.Total> repeated,
      @Nullable LateReads late) {
    return new RunbookRow(
        tally.level().name(),
        tally.get(Count.COMPLETED),
        tally.get(Count.FAILED),
        tally.get(Count.CANCELLED),
        tally.get(Count.WAIT_MILLIS),
        tally.get(Count.WAIT_MILLIS) + tally.get(Count.SAVED_MILLIS),
        tally.get(Count.SAVED_MILLIS),
        tally.get(Count.SAVED_BY_GUESSING_MILLIS),
        tally.get(Count.CALLS),
        tally.get(Count.GUESSED_CALLS),
        tally.get(Count.WASTED_CALLS),
        share((double) tally.get(Count.WASTED_CALLS), tally.get(Count.CALLS)),
        share(
            steps.stream().mapToDouble(step -> step.accuracy() * (double) step.results()).sum(),
            steps.stream().mapToLong(StepStatistics::results).sum()),
        steps.stream()
            .map(
                step ->
                    new StepRow(
                        step.step(),
                        step.results(),
                        step.accuracy(),
                        step.medianMillis(),
                        step.parts()))
            .toList(),
        repeated.stream().map(RepeatedRow::of).toList(),
        late);
  }

  private static ToolRow tool(
      Tally tally, Tool tool, List<ToolStatistics> guarded, NotEarlyReads late) {
    return new ToolRow(
        tool.name(),
        tally.get(Count.CALLS),
        tally.get(Count.GUESSED_CALLS),
        tally.get(Count.SAVED_MILLIS),
        tally.get(Count.TOOL_MILLIS),
        tool.maxConcurrency() == 0 ? null : tool.maxConcurrency(),
        tool.maxRate() == 0 ? null : tool.maxRate(),
        late.reason(tool),
        GuardView.of(guarded));
  }

  static @Nullable Double share(double part, long whole) {
    return whole == 0 ? null : part / (double) whole;
  }
}
