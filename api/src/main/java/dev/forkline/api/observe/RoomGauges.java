package dev.forkline.api.observe;

import dev.forkline.coordinator.catalog.Namespace;
import dev.forkline.coordinator.workers.ReplyIntake;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.HashMap;

/** What this node's reads hold, and which namespaces' reads wait for room or for the pace. */
final class RoomGauges {
  private RoomGauges() {}

  static void register(ReplyIntake intake, PrometheusRegistry registry) {
    GaugeWithCallback.builder()
        .name("forkline_read_room_used_ratio")
        .help("The share of their room that reads hold, from their orders until their commits.")
        .callback(series -> series.call(intake.usedShare()))
        .register(registry);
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
}
