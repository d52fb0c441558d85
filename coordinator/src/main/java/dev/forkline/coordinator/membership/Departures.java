package dev.forkline.coordinator.membership;

import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.forkline.coordinator.catalog.Verdict;
import dev.forkline.coordinator.metadata.MetadataCopy;
import dev.forkline.coordinator.metadata.Proposal;
import dev.forkline.coordinator.peers.PeerQuestion;
import dev.forkline.coordinator.peers.Peers;
import dev.forkline.coordinator.peers.UnavailableException;
import dev.forkline.coordinator.placement.Assignment;
import dev.forkline.coordinator.placement.Topology;
import dev.forkline.core.codec.Formats;
import dev.forkline.core.codec.Since;
import dev.forkline.replication.Member;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Proves that a node has left a group. A current copy of the metadata does not: its lease covers
 * the changes that were answered, and nobody waits for the moves that the metadata leader starts.
 */
final class Departures {
  @Since(Formats.THIRD)
  record HasLeft(int group, String node) {}

  /** {@code members} is empty unless the node has left. */
  @Since(Formats.THIRD)
  record Successors(List<Member> members) {}

  private static final PeerQuestion<HasLeft, Successors> HAS_LEFT =
      new PeerQuestion<>("has-left", HasLeft.class, Successors.class);
  private static final long ASK_MILLIS = 10_000;
  private static final long NO_MOVE = -1;

  private final Peers peers;
  private final MetadataCopy metadata;

  Departures(Peers peers, MetadataCopy metadata) {
    this.peers = peers;
    this.metadata = metadata;
    peers.answer(HAS_LEFT, this::answer);
  }

  static boolean hasLeft(Assignment group, String node) {
    return !group.isHeldBy(node) && !group.moving();
  }

  /**
   * The group's members if, at some moment after this call, this node was not among them; else
   * none. A removed coordinator gets no lease, so it asks one that does.
   */
  CompletableFuture<List<Member>> successors(int group) {
    String witness = metadata.isCurrent() ? peers.self() : peers.leader(Topology.METADATA);
    return witness == null
        ? failedFuture(new UnavailableException("The metadata group has no leader."))
        : peers
            .ask(witness, HAS_LEFT, new HasLeft(group, peers.self()), ASK_MILLIS)
            .thenApply(Successors::members);
  }

  /**
   * A proposal that changes nothing is answered after a round, once each current copy has it all.
   */
  private CompletableFuture<Successors> answer(HasLeft question) {
    int group = question.group();
    return metadata
        .propose(new Proposal.Arrive(group, NO_MOVE))
        .thenApply(
            verdict -> {
              if (!(verdict instanceof Verdict.Accepted) || !metadata.isCurrent()) {
                throw new UnavailableException("The copy of the metadata may be behind.");
              }
              Topology topology = metadata.requireTopology();
              boolean left = topology.has(group) && hasLeft(topology.group(group), question.node());
              return new Successors(left ? topology.members(group) : List.of());
            });
  }
}
