package dev.forkline.coordinator.metadata;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.forkline.coordinator.catalog.Verdict;
import dev.forkline.coordinator.peers.Peers;
import dev.forkline.coordinator.peers.Tries;
import dev.forkline.coordinator.peers.UnavailableException;
import dev.forkline.coordinator.placement.Topology;
import java.util.concurrent.CompletableFuture;

/** Takes a proposal to the metadata leader, so that no try of it has an effect after its answer. */
final class Proposer {
  /** A change may have to outwait a dead node's lease, after an election. */
  private static final long PATIENCE_MILLIS = 2 * Sync.LEASE_MILLIS;

  private Proposer() {}

  static CompletableFuture<Verdict> propose(Peers peers, Proposal proposal) {
    var tries = new Tries();
    return ask(peers, proposal, tries)
        .thenCompose(
            verdict -> {
              if (!tries.anyIsAstray()) {
                return completedFuture(verdict);
              }
              if (verdict instanceof Verdict.Refused) {
                throw new UnavailableException(
                    "The metadata leader was lost for a moment, so this may take effect or have done so.");
              }
              // The stray try may reach a later leader, which would not drop it.
              return proposal instanceof Proposal.Edit(var command)
                  ? ask(peers, new Proposal.Edit(command.receipt(null)), new Tries())
                      .thenApply(noted -> noted instanceof Verdict.Accepted ? verdict : noted)
                  : completedFuture(verdict);
            });
  }

  private static CompletableFuture<Verdict> ask(Peers peers, Proposal proposal, Tries tries) {
    return peers.askLeaderToChange(
        Topology.METADATA, MetadataReplica.PROPOSE, proposal, tries, PATIENCE_MILLIS);
  }
}
