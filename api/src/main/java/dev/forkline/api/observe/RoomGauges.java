package dev.forkline.api.observe;

import dev.forkline.coordinator.catalog.Namespace;
import dev.forkline.coordinator.memory.MemoryPlan;
import dev.forkline.coordinator.workers.ReplyPacing;
import dev.forkline.core.room.MemoryShare;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.HashMap;
import java.util.function.ToLongFunction;

/**
 * What this node's memory budgets hold, and which namespaces' reads wait for room or for the pace.
 */
final class RoomGauges {
  private RoomGauges() {}

  static void register(ReplyPacing intake, PrometheusRegistry registry) {
    GaugeWithCallback.builder()
        .name("forkline_read_room_used_ratio")
        .help("The share of their room that reads hold, from their orders until their commits.")
        .callback(series -> series.call(intake.usedShare()))
        .register(registry);
    ofEachBudget(
        registry,
        "forkline_memory_used_bytes",
        "What a memory budget holds.",
        MemoryShare::usedBytes);
    ofEachBudget(
        registry,
        "forkline_memory_limit_bytes",
        "What a memory budget may hold now. It falls while others borrow.",
        MemoryShare::limitBytes);
    GaugeWithCallback.builder()
        .name("forkline_reads_queued_seconds")
        .help("For how long a namespace has had reads that wait for room or for the pace.")
        .labelNames("namespace")
        .callback(
            series -> {
              var queued = new HashMap<>(intake.queuedMillis());
              queued.putIfAbsent(Namespace.DEFAULT, 0L);
              queued.forEach((namespace, millis) -> series.call(millis / 1000.0, namespace));
            })
        .register(registry);
  }

  private static void ofEachBudget(
      PrometheusRegistry registry, String name, String help, ToLongFunction<MemoryShare> bytes) {
    GaugeWithCallback.builder()
        .name(name)
        .help(help)
        .labelNames("budget")
        .callback(
            series ->
                MemoryPlan.OF_PROCESS
                    .shares()
                    .forEach(
                        (budget, share) ->
                            series.call((double) bytes.applyAsLong(share), budget.label())))
        .register(registry);
  }
}
