package dev.forkline.api.observe;

import dev.forkline.coordinator.Coordinator;
import dev.forkline.coordinator.placement.Topology;
import dev.forkline.coordinator.pools.PoolRoster;
import dev.forkline.core.state.PoolId;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.Set;
import java.util.stream.Stream;

/** Each pool's workers. There may be thousands, so only the metadata group's leader lists all. */
final class PoolGauges {
  private PoolGauges() {}

  static void register(Coordinator coordinator, PrometheusRegistry registry) {
    PoolRoster roster = coordinator.pools().roster();
    GaugeWithCallback.builder()
        .name("forkline_pool_workers")
        .help("A pool's workers that are linked to any coordinator.")
        .labelNames("namespace", "pool")
        .callback(
            series ->
                listed(coordinator)
                    .forEach(
                        pool ->
                            series.call(
                                roster.workersOf(pool).size(), pool.namespace(), pool.name())))
        .register(registry);
    GaugeWithCallback.builder()
        .name("forkline_pool_awaited")
        .help("1 while a call of this node waits because its pool has no worker.")
        .labelNames("namespace", "pool")
        .callback(
            series -> {
              Set<PoolId> awaited = roster.awaited();
              Stream.concat(awaited.stream(), listed(coordinator))
                  .distinct()
                  .forEach(
                      pool ->
                          series.call(
                              awaited.contains(pool) ? 1 : 0, pool.namespace(), pool.name()));
            })
        .register(registry);
  }

  private static Stream<PoolId> listed(Coordinator coordinator) {
    return coordinator.id().equals(coordinator.peers().leader(Topology.METADATA))
        ? coordinator.catalog().state().tokenTable().pools()
        : Stream.empty();
  }
}
