package dev.forkline.api.observe;

import dev.forkline.coordinator.Coordinator;
import dev.forkline.core.guard.Throttle;
import dev.forkline.core.guard.ToolStatistics;
import io.prometheus.metrics.core.metrics.CounterWithCallback;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.function.BiConsumer;
import java.util.function.ToDoubleFunction;

/** Exposes what this node's guard knows of each tool. */
record GuardMetrics(Coordinator coordinator, PrometheusRegistry registry) {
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

  private void report(ToDoubleFunction<ToolStatistics> value, BiConsumer<Double, String[]> series) {
    for (ToolStatistics tool : coordinator.toolStatistics()) {
      series.accept(
          value.applyAsDouble(tool), new String[] {tool.tool().namespace(), tool.tool().name()});
    }
  }
}
