package dev.forkline.api.observe;

import dev.forkline.coordinator.Coordinator;
import dev.forkline.coordinator.catalog.Namespace;
import dev.forkline.coordinator.placement.Topology;
import dev.forkline.core.state.Phase;
import dev.forkline.core.state.Status;
import dev.forkline.store.listing.Query;
import dev.forkline.store.listing.Span;
import dev.forkline.store.listing.Summary;
import io.prometheus.metrics.model.registry.MultiCollector;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.util.HashMap;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BinaryOperator;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/**
 * Counts the workflows that wait for a person. That asks every shard, so only the metadata group's
 * leader does.
 */
record WaitingGauges(Coordinator coordinator) implements MultiCollector {
  private static final long TIMEOUT_MILLIS = 2_000;
  private static final int MAX_COUNTED = 10_000;

  @Override
  public MetricSnapshots collect() {
    if (!coordinator.id().equals(coordinator.peers().leader(Topology.METADATA))) {
      return MetricSnapshots.of();
    }
    CompletableFuture<@Nullable List<Summary>> inDoubt = list(Status.IN_DOUBT);
    List<Summary> waiting = list(Status.WAITING).join();
    List<Summary> approvals =
        waiting == null
            ? null
            : waiting.stream().filter(row -> row.phase() instanceof Phase.Approving).toList();
    long now = coordinator.now();
    String upTo = " in the whole cluster, counted up to " + MAX_COUNTED + ".";
    return MetricSnapshots.of(
        gauge(
            "forkline_workflows_in_doubt",
            "Workflows in doubt" + upTo,
            inDoubt.join(),
            _ -> 1,
            Double::sum),
        gauge(
            "forkline_approvals_waiting",
            "Approvals that wait" + upTo,
            approvals,
            _ -> 1,
            Double::sum),
        gauge(
            "forkline_approvals_longest_wait_seconds",
            "For how long the oldest of those approvals has waited.",
            approvals,
            row -> row.phase() instanceof Phase.Approving it ? (now - it.since()) / 1000.0 : 0,
            Math::max));
  }

  /** It gives null if the shards do not all answer, since the scrape must go on. */
  private CompletableFuture<@Nullable List<Summary>> list(Status status) {
    var query =
        new Query(
            Span.EVERYWHERE, Set.of(status), null, true, 0, Long.MAX_VALUE, null, MAX_COUNTED);
    return coordinator
        .list(query)
        .orTimeout(TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)
        .<@Nullable List<Summary>>handle((rows, _) -> rows);
  }

  /** Only {@code default} is there with a value of 0. */
  private static GaugeSnapshot gauge(
      String name,
      String help,
      @Nullable List<Summary> rows,
      ToDoubleFunction<Summary> value,
      BinaryOperator<Double> merge) {
    var values = new HashMap<String, Double>();
    if (rows != null) {
      values.put(Namespace.DEFAULT, 0.0);
      rows.forEach(row -> values.merge(row.key().namespace(), value.applyAsDouble(row), merge));
    }
    GaugeSnapshot.Builder gauge = GaugeSnapshot.builder().name(name).help(help);
    values.forEach(
        (namespace, figure) ->
            gauge.dataPoint(
                new GaugeSnapshot.GaugeDataPointSnapshot(
                    figure, Labels.of("namespace", namespace), null)));
    return gauge.build();
  }
}
