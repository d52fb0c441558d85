package dev.forkline.api.observe;

import dev.forkline.api.http.ApiJson;
import dev.forkline.coordinator.Coordinator;
import dev.forkline.coordinator.catalog.CatalogState;
import dev.forkline.coordinator.health.Ailment;
import dev.forkline.coordinator.health.HealthMonitor;
import dev.forkline.coordinator.metadata.BucketBackups;
import dev.forkline.coordinator.status.NodeStatus;
import dev.forkline.transport.certs.NodeTls;
import io.prometheus.metrics.model.registry.MultiCollector;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Reads the node's state at each scrape. It asks no other node, so it works in any outage. */
final class NodeGauges implements MultiCollector {
  private final Coordinator coordinator;
  private final @Nullable Supplier<NodeTls> tls;

  NodeGauges(Coordinator coordinator, @Nullable Supplier<NodeTls> tls) {
    this.tls = tls;
    this.coordinator = coordinator;
  }

  @Override
  public MetricSnapshots collect() {
    NodeStatus node = coordinator.nodeStatus();
    CatalogState catalog = coordinator.catalog().state();
    List<NodeStatus.Work> led =
        node.replicas().stream().map(NodeStatus.Replica::work).filter(Objects::nonNull).toList();
    Optional<HealthMonitor.Finding> health = Optional.ofNullable(node.health());
    Optional<BucketBackups> backups =
        Optional.ofNullable(coordinator.backups()).filter(it -> it.schedule() != null);
    return MetricSnapshots.of(
        survival(coordinator.survivesLossOf()),
        sickness(health.map(HealthMonitor.Finding::ailment).orElse(null)),
        gauge(
            "sync_seconds",
            "How long the disk takes to sync a small write.",
            health.map(it -> it.vitals().syncMillis()).orElse(0L) / 1000.0),
        gauge(
            "cpu_wait_seconds",
            "How long a small piece of work waits for a core.",
            health.map(it -> it.vitals().cpuWaitMillis()).orElse(0L) / 1000.0),
        flag(
            "ready",
            "1 if every replica on this node has caught up and votes.",
            node.waitingFor() == null),
        flag("refusing", "1 if this node refuses new workflows.", node.refusing() != null),
        flag(
            "catalog_current",
            "1 if this node has the latest tokens and definitions.",
            coordinator.catalogIsCurrent()),
        gauge(
            "certificate_expiry_seconds",
            "How long the certificate in use stays valid.",
            tls == null
                ? Double.POSITIVE_INFINITY
                : (double) Instant.now().until(tls.get().expiry(), ChronoUnit.SECONDS)),
        gauge("replicas", "Replicas of shards on this node.", node.replicas().size()),
        gauge("shards_led", "Shards that this node leads.", led.size()),
        gauge(
            "replicas_without_leader",
            "Replicas on this node that know of no leader.",
            node.replicas().stream().filter(replica -> replica.log().leader() == null).count()),
        gauge(
            "failed_leaders",
            "Shards whose leader met a bug on this node in the last minute.",
            node.replicas().stream().filter(replica -> replica.failure() != null).count()),
        gauge(
            "replica_lag_entries",
            "The most log entries that a follower of this node lacks.",
            node.replicas().stream()
                .flatMap(replica -> replica.log().lag().values().stream())
                .reduce(0L, Math::max)),
        gauge(
            "live_workflows",
            "Live workflows in the shards that this node leads.",
            sum(led, NodeStatus.Work::workflows)),
        gauge(
            "open_calls",
            "Attempts that are open at tools.",
            sum(led, NodeStatus.Work::openAttempts)),
        gauge("open_writes", "Writes that are not settled.", sum(led, NodeStatus.Work::writes)),
        gauge(
            "watchers",
            "Long polls and streams that wait at this node's leaders.",
            sum(led, NodeStatus.Work::watchers)),
        gauge(
            "workers",
            "Workers that take calls from this node.",
            node.workers().stream().filter(worker -> !worker.draining()).count()),
        gauge("holds", "Holds on writes, in the whole cluster.", catalog.holds().size()),
        flag(
            "guessing_unlimited",
            "1 if the guard is switched off anywhere.",
            catalog.guessing().stream().anyMatch(rule -> rule.setting().unlimited())),
        flag("backups_on", "1 if the cluster backs itself up to a bucket.", backups.isPresent()),
        flag(
            "backup_failing",
            "1 if the latest try at a backup to the bucket, or the cleaning after it, failed.",
            backups.map(BucketBackups::failure).isPresent()),
        gauge(
            "backup_overdue_seconds",
            "For how long the next backup to the bucket has been due.",
            backups.map(it -> it.overdueMillis(coordinator.now())).orElse(0L) / 1000.0),
        gauge("heap_used_bytes", "Heap in use.", node.heapUsedBytes()),
        gauge("heap_max_bytes", "The heap's limit.", node.heapMaxBytes()),
        gauge("disk_free_bytes", "Free space where the data is.", node.diskFreeBytes()),
        gauge("disk_total_bytes", "All space where the data is.", node.diskTotalBytes()),
        gauge(
            "store_bytes",
            "The stores of this node's replicas.",
            node.replicas().stream().mapToLong(NodeStatus.Replica::storeBytes).sum()),
        gauge(
            "loop_lag_seconds",
            "How long an event waits for a leader's thread.",
            node.loopLagMillis() / 1000.0),
        gauge(
            "clock_skew_seconds",
            "This node's wall clock less the cluster's clock.",
            node.clockSkewMillis() / 1000.0));
  }

  private static GaugeSnapshot sickness(@Nullable Ailment found) {
    var gauge =
        GaugeSnapshot.builder()
            .name("forkline_sick")
            .help("1 for the cause, if any, for which this node gives its shards away.");
    for (Ailment ailment : Ailment.values()) {
      gauge.dataPoint(
          new GaugeDataPointSnapshot(
              ailment == found ? 1 : 0, Labels.of("cause", ApiJson.word(ailment)), null));
    }
    return gauge.build();
  }

  /** Its label is not "region", which a scraper often gives to each target. */
  private static GaugeSnapshot survival(Map<String, Boolean> regions) {
    var gauge =
        GaugeSnapshot.builder()
            .name("forkline_survives_loss")
            .help("1 if every group would keep a majority that is up without that region.");
    regions.forEach(
        (region, survives) ->
            gauge.dataPoint(
                new GaugeDataPointSnapshot(
                    survives ? 1 : 0, Labels.of("of_region", region), null)));
    return gauge.build();
  }

  private static long sum(List<NodeStatus.Work> led, ToLongFunction<NodeStatus.Work> part) {
    return led.stream().mapToLong(part).sum();
  }

  private static GaugeSnapshot flag(String name, String help, boolean value) {
    return gauge(name, help, value ? 1 : 0);
  }

  private static GaugeSnapshot gauge(String name, String help, Number value) {
    return GaugeSnapshot.builder()
        .name("forkline_" + name)
        .help(help)
        .dataPoint(new GaugeDataPointSnapshot(value.doubleValue(), Labels.EMPTY, null))
        .build();
  }
}
