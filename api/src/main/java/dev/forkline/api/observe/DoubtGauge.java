package dev.forkline.api.observe;

import dev.forkline.api.http.ApiLimits;
import dev.forkline.coordinator.Coordinator;
import dev.forkline.coordinator.placement.Topology;
import dev.forkline.core.state.Status;
import dev.forkline.store.Query;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Counts the workflows in doubt. That asks every shard, so only the metadata group's leader does.
 */
final class DoubtGauge {
  private static final long TIMEOUT_MILLIS = 2_000;

  private DoubtGauge() {}

  static void register(Coordinator coordinator, PrometheusRegistry registry) {
    GaugeWithCallback.builder()
        .name("forkline_workflows_in_doubt")
        .help(
            "Workflows in doubt in the whole cluster, counted up to "
                + ApiLimits.MAX_PAGE_ITEMS
                + ".")
        .labelNames("namespace")
        .callback(
            series -> {
              if (coordinator.id().equals(coordinator.peers().leader(Topology.METADATA))) {
                count(coordinator)
                    .forEach(
                        (namespace, count) -> {
                          if (count.join() >= 0) {
                            series.call(count.join(), namespace);
                          }
                        });
              }
            })
        .register(registry);
  }

  /** Gives -1 for a namespace whose shards do not all answer: the scrape must go on without it. */
  private static Map<String, CompletableFuture<Integer>> count(Coordinator coordinator) {
    var counts = new HashMap<String, CompletableFuture<Integer>>();
    for (String namespace : coordinator.catalog().state().namespaces().keySet()) {
      var query =
          new Query(
              namespace,
              Set.of(Status.IN_DOUBT),
              null,
              true,
              0,
              Long.MAX_VALUE,
              null,
              ApiLimits.MAX_PAGE_ITEMS);
      counts.put(
          namespace,
          coordinator
              .list(query)
              .thenApply(List::size)
              .orTimeout(TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)
              .exceptionally(_ -> -1));
    }
    return counts;
  }
}
