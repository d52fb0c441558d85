package dev.forkline.api.observe;

import dev.forkline.coordinator.Coordinator;
import dev.forkline.coordinator.catalog.Namespace;
import dev.forkline.coordinator.placement.Topology;
import dev.forkline.core.state.Status;
import dev.forkline.store.listing.Query;
import dev.forkline.store.listing.Span;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Counts the workflows in doubt. That asks every shard, so only the metadata group's leader does.
 */
final class DoubtGauge {
  private static final long TIMEOUT_MILLIS = 2_000;
  private static final int MAX_COUNTED = 10_000;

  private DoubtGauge() {}

  static void register(Coordinator coordinator, PrometheusRegistry registry) {
    GaugeWithCallback.builder()
        .name("forkline_workflows_in_doubt")
        .help("Workflows in doubt in the whole cluster, counted up to " + MAX_COUNTED + ".")
        .labelNames("namespace")
        .callback(
            series -> {
              if (coordinator.id().equals(coordinator.peers().leader(Topology.METADATA))) {
                count(coordinator).forEach((namespace, count) -> series.call(count, namespace));
              }
            })
        .register(registry);
  }

  /**
   * Only {@code default} is there with a count of 0. It is empty if the shards do not all answer,
   * since the scrape must go on.
   */
  private static Map<String, Integer> count(Coordinator coordinator) {
    var query =
        new Query(
            Span.EVERYWHERE,
            Set.of(Status.IN_DOUBT),
            null,
            true,
            0,
            Long.MAX_VALUE,
            null,
            MAX_COUNTED);
    return coordinator
        .list(query)
        .<Map<String, Integer>>thenApply(
            rows -> {
              var counts = new HashMap<>(Map.of(Namespace.DEFAULT, 0));
              rows.forEach(row -> counts.merge(row.key().namespace(), 1, Integer::sum));
              return counts;
            })
        .orTimeout(TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)
        .exceptionally(_ -> Map.of())
        .join();
  }
}
