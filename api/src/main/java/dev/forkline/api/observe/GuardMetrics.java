package dev.forkline.api.observe;

import dev.forkline.coordinator.Coordinator;
import dev.forkline.coordinator.catalog.Level;
import dev.forkline.core.guard.Throttle;
import dev.forkline.core.guard.ToolStatistics;
import io.prometheus.metrics.core.metrics.CounterWithCallback;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Exposes what this node's guard knows of the tools that the other metrics name, and of those with
 * the most calls waiting, which may never have had a step to count.
 */
record GuardMetrics(Coordinator coordinator, CommitCounts tallies, PrometheusRegistry registry) {
  private static final int MAX_UNNAMED = 100;

  void register() {
    gauge("open_calls", "This node's calls that are open at the tool.", ToolStatistics::open);
    gauge(
        "queued_calls", "Confirmed calls that wait for the tool's limit.", ToolStatistics::queued);
    gauge(
        "concurrency_limit",
        "The cluster's limit, declared or found; 0 if none.",
        ToolStatistics::limit);
    gauge(
        "guessing_throttled",
        "1 if a guess was refused just now.",
        tool -> tool.throttle() == Throttle.NONE ? 0 : 1);
    counter(
        "speculative_calls",
        "Guessed and hedged calls that were sent.",
        ToolStatistics::speculative);
    counter("wasted_calls", "Speculative calls that were not needed.", ToolStatistics::wasted);
    counter("too_many_requests", "Calls that got a 429.", ToolStatistics::throttled);
  }

  private void gauge(String name, String help, ToDoubleFunction<ToolStatistics> value) {
    GaugeWithCallback.builder()
        .name("forkline_tool_" + name)
        .help(help)
        .labelNames("namespace", "tool")
        .callback(series -> report(value, series::call))
        .register(registry);
  }

  private void counter(String name, String help, ToDoubleFunction<ToolStatistics> value) {
    CounterWithCallback.builder()
        .name("forkline_tool_" + name + "_total")
        .help(help)
        .labelNames("namespace", "tool")
        .callback(series -> report(value, series::call))
        .register(registry);
  }

  private List<ToolStatistics> shown() {
    Map<Boolean, List<ToolStatistics>> byNamed =
        coordinator.toolStatistics().stream()
            .collect(
                Collectors.partitioningBy(
                    it -> tallies.names(Level.tool(it.tool().namespace(), it.tool().name()))));
    Stream<ToolStatistics> busiest =
        byNamed.getOrDefault(false, List.of()).stream()
            .sorted(Comparator.comparingInt(it -> -it.queued() - it.open()))
            .limit(MAX_UNNAMED);
    return Stream.concat(byNamed.getOrDefault(true, List.of()).stream(), busiest).toList();
  }

  private void report(ToDoubleFunction<ToolStatistics> value, BiConsumer<Double, String[]> series) {
    for (ToolStatistics tool : shown()) {
      series.accept(
          value.applyAsDouble(tool), new String[] {tool.tool().namespace(), tool.tool().name()});
    }
  }
}
