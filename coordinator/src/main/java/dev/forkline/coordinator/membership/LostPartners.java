package dev.forkline.coordinator.membership;

import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.forkline.coordinator.catalog.Verdict;
import dev.forkline.coordinator.metadata.MetadataCopy;
import dev.forkline.coordinator.metadata.Proposal;
import dev.forkline.coordinator.peers.Peers;
import dev.forkline.coordinator.peers.UnavailableException;
import dev.forkline.coordinator.placement.Topology;
import dev.forkline.core.codec.Formats;
import dev.forkline.replication.GroupStatus;
import dev.forkline.replication.Log;
import dev.forkline.replication.Member;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * A shard that spreads or is repaired passes through two replicas, which need each other. If one is
 * removed and silent, the other goes on. Both may think so at once, so the metadata group chooses.
 */
record LostPartners(Peers peers, MetadataCopy metadata) {
  Optional<String> of(GroupStatus replica, Topology topology) {
    boolean mayBeAPair = replica.members().size() <= 3; // With a third that they are admitting.
    if (!mayBeAPair
        || replica.group() == Topology.METADATA
        || replica.leader() != null
        || metadata.catalog().format() < Formats.FIFTH) {
      return Optional.empty();
    }
    return replica.members().stream()
        .map(Member::id)
        .filter(id -> topology.removed().contains(id) && !peers.live().contains(id))
        .findFirst();
  }

  CompletableFuture<Boolean> goOnWithout(String lost, Log log) {
    return metadata
        .propose(new Proposal.Survive(log.group(), peers.self(), lost))
        .thenCompose(
            verdict ->
                verdict instanceof Verdict.Accepted
                    ? log.goOnAlone()
                    : failedFuture(new UnavailableException("It may not go on without " + lost)));
  }
}
