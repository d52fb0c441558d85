package dev.forkline.sim.cluster;

import dev.forkline.core.worker.Downlink;
import dev.forkline.core.worker.LinkPlan;
import dev.forkline.core.worker.ShardSet;
import dev.forkline.core.worker.Uplink;
import dev.forkline.core.worker.WorkerState;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The links of a worker that follows a production {@link LinkPlan}. Ties and directions are
 * implied, like heartbeats, and arrive whenever both ends are in touch.
 */
final class Travels {
  private final Cluster cluster;
  private final Worker worker;
  private final LinkPlan linkPlan;
  private final Set<String> linked = new TreeSet<>();

  Travels(Cluster cluster, Worker worker, WorkerState state) {
    this.cluster = cluster;
    this.worker = worker;
    linkPlan =
        new LinkPlan(worker.id.name() + cluster.setting.workflows(), "", "", state::workflows);
    linkPlan.chooseAmong(
        IntStream.range(0, cluster.setting.coordinators())
            .mapToObj(i -> new Downlink.Berth("c" + i, "", "", false, ""))
            .toList());
    linked.addAll(linkPlan.wanted());
    worker.after(Uplink.HEARTBEAT_MILLIS, this::beat);
  }

  boolean reach(Coordinator node) {
    return linked.contains(node.name);
  }

  Uplink.Ties ties(Coordinator node) {
    return linkPlan.ties(node.name);
  }

  /** Returns whether any of its coordinators could pass the word on. */
  boolean summonTo(Coordinator leader) {
    Optional<Coordinator> home = inTouch().filter(_ -> leader.isInTouch()).findFirst();
    home.ifPresent(it -> takeDirections(it, Stream.of(leader.name)));
    return home.isPresent();
  }

  void follow(Coordinator node, Downlink.Directions directions) {
    linkPlan.heard(node.name, directions);
    if (!linked.containsAll(linkPlan.wanted())) {
      worker.after(cluster.world.dice().millis(1, 200), this::dial);
    }
  }

  private Stream<Coordinator> inTouch() {
    return cluster.coordinators.stream()
        .filter(node -> reach(node) && node.isInTouch() && worker.isInTouch());
  }

  private void beat() {
    linkPlan.beat();
    inTouch().forEach(node -> takeDirections(node, Stream.of()));
    dial();
    worker.after(Uplink.HEARTBEAT_MILLIS, this::beat);
  }

  private void takeDirections(Coordinator node, Stream<String> alsoTo) {
    Stream<String> leaders =
        ties(node).shards().among(node.shards()).shards().stream().flatMap(this::leaderOf);
    var leads = ShardSet.of(node.shards(), shard -> leaderOf(shard).anyMatch(node.name::equals));
    follow(
        node,
        new Downlink.Directions(
            node.links.picks(worker.id), leads, Stream.concat(leaders, alsoTo).toList()));
  }

  private Stream<String> leaderOf(int shard) {
    return Stream.ofNullable(cluster.logs.get(shard).believedLeader()).map(node -> node.name);
  }

  private void dial() {
    boolean left = linked.removeIf(name -> !linkPlan.keeps(name));
    if (linked.addAll(linkPlan.wanted()) || left) {
      cluster.reviewLinks();
    }
  }
}
