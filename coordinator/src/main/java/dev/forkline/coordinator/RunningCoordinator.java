package dev.forkline.coordinator;

import dev.forkline.coordinator.backup.Backup;
import dev.forkline.coordinator.catalog.Command;
import dev.forkline.coordinator.catalog.LocalCatalog;
import dev.forkline.coordinator.catalog.Token;
import dev.forkline.coordinator.catalog.Verdict;
import dev.forkline.coordinator.clock.Lead;
import dev.forkline.coordinator.growing.GrowthReport;
import dev.forkline.coordinator.health.Ailment;
import dev.forkline.coordinator.metadata.BackupSchedule;
import dev.forkline.coordinator.metadata.BucketBackups;
import dev.forkline.coordinator.metadata.Metadata;
import dev.forkline.coordinator.metadata.Proposal;
import dev.forkline.coordinator.peers.Peers;
import dev.forkline.coordinator.peers.UnavailableException;
import dev.forkline.coordinator.placement.PlacementPolicy;
import dev.forkline.coordinator.placement.Topology;
import dev.forkline.coordinator.pools.Pools;
import dev.forkline.coordinator.status.ClusterStatus;
import dev.forkline.coordinator.status.NodeStatus;
import dev.forkline.coordinator.status.Survey;
import dev.forkline.coordinator.status.Survival;
import dev.forkline.coordinator.workers.ReplyPacing;
import dev.forkline.core.guard.ToolStatistics;
import dev.forkline.core.protocol.Reply;
import dev.forkline.core.protocol.Request;
import dev.forkline.core.speculation.Speculator;
import dev.forkline.core.state.Act;
import dev.forkline.core.state.ValuePiece;
import dev.forkline.store.listing.ActQuery;
import dev.forkline.store.listing.Span;
import dev.forkline.store.listing.Summary;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A running coordinator, as its users see it: each request goes to the part whose job it is. */
final class RunningCoordinator implements Coordinator {
  final CoordinatorWiring parts;

  RunningCoordinator(CoordinatorWiring parts) {
    this.parts = parts;
  }

  @Override
  public String id() {
    return parts.config.id();
  }

  @Override
  public CompletableFuture<InitResult> init() {
    return parts.founder.init();
  }

  @Override
  public long now() {
    return parts.clock.now();
  }

  @Override
  public Lead lead() {
    return parts.clock.lead();
  }

  @Override
  public CompletableFuture<Reply> ask(Request request, long patienceMillis) {
    return parts.router.ask(request, patienceMillis);
  }

  @Override
  public CompletableFuture<byte[]> piece(ValuePiece piece) {
    return parts.pieces.find(piece, PATIENCE_MILLIS);
  }

  @Override
  public CompletableFuture<List<Summary>> list(Span span) {
    return parts.listing.list(span, PATIENCE_MILLIS);
  }

  @Override
  public CompletableFuture<List<Act>> acts(ActQuery query) {
    return parts.listing.acts(query, PATIENCE_MILLIS);
  }

  @Override
  public LocalCatalog catalog() {
    return parts.metadata.catalog();
  }

  @Override
  public int format() {
    parts.metadata.requireTopology();
    return catalog().format();
  }

  @Override
  public Set<String> members() {
    return parts.metadata.requireTopology().coordinators().keySet();
  }

  @Override
  public boolean catalogIsCurrent() {
    return parts.metadata.isCurrent();
  }

  @Override
  public CompletableFuture<Verdict> change(Command command) {
    return parts.metadata.propose(new Proposal.Edit(command));
  }

  @Override
  public CompletableFuture<Verdict> deleteNamespace(
      String namespace, String by, Token credential, String command) {
    return parts.deletion.delete(namespace, by, credential, command);
  }

  @Override
  public @Nullable String whyNotReady() {
    return parts.whyNotReady();
  }

  @Override
  public @Nullable String whyNotUpgraded() {
    return parts.upgrade.waitingFor();
  }

  @Override
  public @Nullable Ailment ailment() {
    return parts.health.finding().ailment();
  }

  @Override
  public OwnShards ownShards() {
    Topology topology = parts.metadata.topology();
    int shards = topology == null ? 0 : topology.shards();
    IntPredicate own = shard -> parts.mesh.self().equals(parts.mesh.leader(shard));
    return new OwnShards(shards, IntStream.range(0, shards).filter(own).boxed().toList());
  }

  @Override
  public long retryAfterSeconds(String namespace) {
    return parts.admission.retryAfterSeconds(namespace);
  }

  @Override
  public void watchQueue(LongSupplier waitMillis) {
    parts.requestWaitMillis = waitMillis;
  }

  @Override
  public NodeStatus nodeStatus() {
    return parts.status();
  }

  @Override
  public CompletableFuture<ClusterStatus> status() {
    return parts
        .askAllForStatus()
        .thenApply(
            accounts -> {
              // A copy that is behind may have missed a node's return, and its next removal. But a
              // node takes no replica before its own copy says so.
              boolean current = parts.metadata.isCurrent();
              return Survey.of(
                  parts.metadata.get(),
                  id -> current || id.equals(parts.mesh.self()),
                  parts.mesh.contacts(),
                  accounts);
            });
  }

  @Override
  public CompletableFuture<Verdict> removeCoordinator(String id, String command) {
    return parts.metadata.propose(new Proposal.Remove(id, command));
  }

  @Override
  public CompletableFuture<Verdict> readmitCoordinator(String id, String command) {
    return parts.metadata.propose(new Proposal.Readmit(id, command));
  }

  @Override
  public PlacementPolicy placement() {
    if (!parts.metadata.isCurrent()) {
      throw new UnavailableException(
          "This node cannot be sure that it knows the latest placement.");
    }
    return parts.metadata.requireTopology().policy();
  }

  @Override
  public CompletableFuture<Verdict> place(
      @Nullable List<String> leadIn, @Nullable Integer replicas, String command) {
    return parts.metadata.propose(new Proposal.Place(leadIn, replicas, command));
  }

  @Override
  public Map<String, Boolean> survivesLossOf() {
    Topology topology = parts.metadata.topology();
    return topology == null
        ? Map.of()
        : Survival.of(topology, Set.copyOf(parts.mesh.live())).regions();
  }

  @Override
  public CompletableFuture<Verdict> grow(int shards, String command) {
    return parts.metadata.propose(new Proposal.Grow(shards, command));
  }

  @Override
  public CompletableFuture<Verdict> cancelGrowth() {
    return parts.metadata.isCurrent()
        ? parts.metadata.abandonGrowth("it was cancelled")
        : CompletableFuture.failedFuture(
            new UnavailableException(
                "This node cannot be sure that it knows of the latest growth."));
  }

  @Override
  public CompletableFuture<Optional<GrowthReport>> growth() {
    return parts.grower.report();
  }

  @Override
  public CompletableFuture<Map<Integer, String>> resumeRecovery(boolean disksAreIntact) {
    return parts.recovery.resume(disksAreIntact);
  }

  @Override
  public void backup(OutputStream out) throws IOException {
    Backup.write(parts.mesh, parts.metadata, parts.config.token(), parts.clock, out);
  }

  @Override
  public @Nullable BucketBackups backups() {
    Metadata copy = parts.metadata.get();
    return copy == null ? null : copy.backups();
  }

  @Override
  public CompletableFuture<Verdict> scheduleBackups(
      @Nullable BackupSchedule schedule, String command) {
    return parts.metadata.propose(new Proposal.ScheduleBackups(schedule, command));
  }

  @Override
  public Speculator speculator() {
    return parts.speculator;
  }

  @Override
  public List<ToolStatistics> toolStatistics() {
    return parts.limiter.guard().statistics(parts.clock.now());
  }

  @Override
  public ReplyPacing intake() {
    return parts.intake();
  }

  @Override
  public Pools pools() {
    return parts.pools;
  }

  @Override
  public Peers peers() {
    return parts.mesh;
  }

  @Override
  public void handOff() {
    parts.handOff();
  }

  @Override
  public void close() {
    parts.close();
  }
}
