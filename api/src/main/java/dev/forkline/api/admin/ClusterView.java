package dev.forkline.api.admin;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import dev.forkline.coordinator.Coordinator;
import dev.forkline.coordinator.catalog.Restoration;
import dev.forkline.coordinator.catalog.Token;
import dev.forkline.coordinator.growing.GrowthReport;
import dev.forkline.coordinator.health.Ailment;
import dev.forkline.coordinator.health.HealthMonitor;
import dev.forkline.coordinator.pools.PoolRoster;
import dev.forkline.coordinator.status.ClusterStatus;
import dev.forkline.coordinator.status.GrowthAdvice;
import dev.forkline.coordinator.status.NodeStatus;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The cluster, as an operator sees it. */
record ClusterView(
    @Nullable String clusterId,
    int format,
    @Nullable String upgradeWaitsFor,
    @Nullable String restoreWaitsFor,
    boolean balanced,
    List<String> survivesLossOf,
    List<String> placementWarnings,
    BackupsView backups,
    @Nullable GrowthReport growth,
    @Nullable String growthDue,
    List<Node> coordinators,
    List<String> removed,
    ClusterStatus.@Nullable Group metadata,
    List<ClusterStatus.Group> shards,
    List<WorkerView> workers,
    List<PoolView> pools) {

  enum State {
    READY,
    NOT_READY,
    UNREACHABLE
  }

  record Node(
      String id,
      String region,
      String zone,
      boolean witness,
      String address,
      State state,
      boolean leaving,
      @JsonUnwrapped @Nullable Vitals vitals) {

    static Node of(ClusterStatus.Node node) {
      NodeStatus status = node.status();
      State answering =
          status == null || status.waitingFor() != null ? State.NOT_READY : State.READY;
      return new Node(
          node.contact().id(),
          node.contact().region(),
          node.contact().zone(),
          node.contact().isWitness(),
          node.contact().linkAddress(),
          status == null ? State.UNREACHABLE : answering,
          node.leaving(),
          status == null ? null : Vitals.of(status));
    }
  }

  record Vitals(
      @Nullable String waitingFor,
      @Nullable String refusing,
      @Nullable String sick,
      int replicas,
      long leads,
      long uptimeMs,
      long clockSkewMs,
      long heapUsedBytes,
      long heapMaxBytes,
      long diskFreeBytes,
      long diskTotalBytes,
      long storeBytes,
      @Nullable Long dataBytes,
      @Nullable String api) {

    static Vitals of(NodeStatus status) {
      return new Vitals(
          status.waitingFor(),
          status.refusing(),
          Optional.ofNullable(status.health())
              .map(HealthMonitor.Finding::ailment)
              .map(Ailment::words)
              .orElse(null),
          status.replicas().size(),
          status.replicas().stream().filter(replica -> replica.work() != null).count(),
          status.uptimeMillis(),
          status.clockSkewMillis(),
          status.heapUsedBytes(),
          status.heapMaxBytes(),
          status.diskFreeBytes(),
          status.diskTotalBytes(),
          status.replicas().stream().mapToLong(NodeStatus.Replica::storeBytes).sum(),
          status.dataBytes(),
          status.api());
    }
  }

  record WorkerView(
      String id, @Nullable String region, String tokenName, int openCalls, boolean draining) {
    static WorkerView of(NodeStatus.Worker worker) {
      String token = requireNonNullElse(worker.id().token(), Token.ROOT);
      return new WorkerView(
          worker.id().name(), worker.region(), token, worker.openCalls(), worker.draining());
    }
  }

  record PoolView(String namespace, String name, List<PoolRoster.Linked> workers) {}

  static ClusterView of(ClusterStatus status, Coordinator node) {
    PoolRoster roster = node.pools().roster();
    return new ClusterView(
        status.clusterId(),
        node.catalog().format(),
        node.whyNotUpgraded(),
        Restoration.nextSteps(node.catalog().state()),
        status.balanced(),
        status.survival().regionsThatMayBeLost(),
        status.survival().warnings(),
        BackupsView.of(node),
        node.growth().join().orElse(null),
        GrowthAdvice.on(status),
        status.coordinators().stream().map(Node::of).toList(),
        status.removed(),
        status.metadata(),
        status.shards(),
        status.workers().stream().map(WorkerView::of).toList(),
        node.catalog()
            .state()
            .tokenTable()
            .pools()
            .map(pool -> new PoolView(pool.namespace(), pool.name(), roster.workersOf(pool)))
            .toList());
  }
}
