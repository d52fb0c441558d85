package dev.forkline.coordinator.membership;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.forkline.coordinator.clock.ClusterClock;
import dev.forkline.coordinator.health.DiskSpeeds;
import dev.forkline.coordinator.metadata.Metadata;
import dev.forkline.coordinator.metadata.MetadataCopy;
import dev.forkline.coordinator.peers.Mesh;
import dev.forkline.coordinator.peers.PeerQuestion;
import dev.forkline.coordinator.peers.Peers;
import dev.forkline.coordinator.peers.Seeds;
import dev.forkline.coordinator.placement.Contact;
import dev.forkline.coordinator.placement.Topology;
import dev.forkline.core.codec.Formats;
import dev.forkline.replication.Host;
import dev.forkline.replication.Witnesses;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Stream;

/**
 * Names the nodes that would know if a replica which seems to be alone has an old disk.
 *
 * <p>For a shard, the metadata says where its replicas are. For the metadata group, only the
 * founder's config can, since it is not on that disk. It is enough because of two rules: the
 * group's second replica goes to a coordinator that this config names, and no shard moves before.
 */
public final class OldDiskWitnesses implements Witnesses {
  /** Whether this node founded the cluster alone, and meant its groups to have more replicas. */
  public record Origin(boolean alone, boolean spreads) {}

  record HoldsShards() {}

  record Holding(boolean shards) {}

  private static final PeerQuestion<HoldsShards, Holding> HOLDING =
      new PeerQuestion<>("holding", HoldsShards.class, Holding.class);
  private static final long ASK_MILLIS = 1_000;

  /** Longer than a node takes to dial again. It helps only if the config is an old copy too. */
  private static final long LISTEN_MILLIS = 1_200;

  private final long startedAt = ClusterClock.monotonicMillis();
  private final Mesh mesh;
  private final IntactDisks intactDisks;
  private final MetadataCopy metadata;
  private final Seeds seeds;
  private final RemovedSeeds removed;
  private final DiskSpeeds disks;
  private volatile Origin origin;

  public OldDiskWitnesses(
      Mesh mesh,
      MetadataCopy metadata,
      Seeds seeds,
      RemovedSeeds removed,
      DiskSpeeds disks,
      Origin origin) {
    this.disks = disks;
    this.mesh = mesh;
    intactDisks = new IntactDisks(mesh);
    this.metadata = metadata;
    this.seeds = seeds;
    this.removed = removed;
    this.origin = origin;
  }

  /** This node has founded a cluster since its start. Call it before any replica runs. */
  public void founded(Origin now) {
    origin = now;
  }

  /** Lets founders ask this node. */
  public static void answer(Peers peers, Host host) {
    peers.answer(
        HOLDING,
        _ ->
            completedFuture(
                new Holding(
                    host.logs().stream().anyMatch(log -> log.group() != Topology.METADATA))));
  }

  @Override
  public Answer of(int group) {
    return group == Topology.METADATA ? ofMetadata() : ofShard(group);
  }

  /** Nothing tells the lost one's address, so it is taken to be the one that is silent. */
  @Override
  public Answer afterALoss(int group) {
    if (group != Topology.METADATA) {
      Answer holders = ofShard(group);
      // One that is silent and on its way out is what has left the group with two.
      return holders instanceof Ask(var nodes)
          ? new Ask(
              nodes.stream()
                  .filter(
                      node ->
                          hears(node.id())
                              || metadata
                                  .requireTopology()
                                  .group(group)
                                  .members()
                                  .contains(node.id()))
                  .toList())
          : holders;
    }
    List<Contact> live = mesh.contacts();
    List<String> silent = silentSeeds(live);
    return silent.size() > 1
        ? new Unknown("an answer from " + String.join(" or ", silent))
        : ask(live);
  }

  private List<String> silentSeeds(List<Contact> live) {
    return seeds.notAmong(live).stream().filter(seed -> !removed.contains(seed)).toList();
  }

  @Override
  public boolean hasLeft(int group, String node) {
    Topology topology = metadata.isCurrent() ? metadata.topology() : null;
    return topology != null && topology.has(group) && !topology.group(group).isHeldBy(node);
  }

  @Override
  public boolean belongsHere(int group) {
    Topology topology = metadata.isCurrent() ? metadata.topology() : null;
    return topology != null
        && topology.has(group)
        && !topology.group(group).moving()
        && topology.group(group).members().contains(mesh.self());
  }

  @Override
  public boolean hears(String node) {
    return mesh.live().contains(node);
  }

  @Override
  public List<String> bestLeaders(List<String> nodes) {
    Topology topology = metadata.topology();
    return disks.quickest(topology == null ? nodes : topology.bestLeaders(nodes));
  }

  @Override
  public boolean vouchForDisk() {
    return intactDisks.areVouchedFor();
  }

  @Override
  public boolean holdsNothingYet(int group) {
    Topology topology = metadata.isCurrent() ? metadata.topology() : null;
    return topology != null && !topology.isFounded(group);
  }

  /** The metadata group's own note is in the log that it goes on from. */
  @Override
  public OptionalLong lastEra(int group) {
    if (group == Topology.METADATA) {
      return OptionalLong.of(0);
    }
    Metadata copy = metadata.isCurrent() ? metadata.get() : null;
    return copy == null ? OptionalLong.empty() : OptionalLong.of(copy.eras().shards());
  }

  /** Replicas talk on a port of their own, so one can answer before its node has a link. */
  @Override
  public List<String> unawareOfEras(List<String> replicas) {
    return Stream.concat(replicas.stream(), mesh.live().stream())
        .distinct()
        .filter(node -> !mesh.isKnownToRead(node, Formats.SIXTH))
        .toList();
  }

  private Answer ofShard(int shard) {
    Topology topology = metadata.isCurrent() ? metadata.topology() : null;
    if (topology == null || !topology.has(shard)) {
      return new Unknown("the metadata group to start");
    }
    // The operator has written off a coordinator that is both removed and dead.
    return ask(
        topology.coordinators().values().stream()
            .filter(node -> topology.group(shard).isHeldBy(node.id()))
            .filter(
                node -> !topology.removed().contains(node.id()) || mesh.live().contains(node.id()))
            .toList());
  }

  private Answer ofMetadata() {
    List<Contact> live = mesh.contacts();
    if (!origin.alone()) {
      return ask(live); // It has one replica by choice, and a config that need not name anyone.
    }
    ClusterBinding.announceFounding(mesh);
    boolean spreads = origin.spreads();
    List<String> silent = silentSeeds(live);
    for (Contact node : live) {
      if (spreads && !node.id().equals(mesh.self())) {
        Holding holding =
            mesh.ask(node.id(), HOLDING, new HoldsShards(), ASK_MILLIS)
                .exceptionally(_ -> null)
                .join();
        if (holding == null) {
          return new Unknown("an answer from " + node.id());
        } else if (holding.shards()) {
          return new Grown();
        }
      }
    }
    if (!silent.isEmpty()) {
      return new Unknown("an answer from " + String.join(" and ", silent));
    }
    boolean listening = spreads && ClusterClock.monotonicMillis() - startedAt < LISTEN_MILLIS;
    return listening ? new Unknown("other coordinators to call") : ask(live);
  }

  private Ask ask(List<Contact> nodes) {
    return new Ask(
        nodes.stream()
            .filter(node -> !node.id().equals(mesh.self()))
            .map(Contact::member)
            .toList());
  }
}
