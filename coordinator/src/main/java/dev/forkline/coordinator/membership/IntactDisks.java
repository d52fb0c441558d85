package dev.forkline.coordinator.membership;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.forkline.coordinator.clock.ClusterClock;
import dev.forkline.coordinator.peers.LinkedFutures;
import dev.forkline.coordinator.peers.PeerQuestion;
import dev.forkline.coordinator.peers.Peers;
import java.util.concurrent.CompletableFuture;

/**
 * An operator's word that no running node's disk is an old copy. It spares the cluster a restore
 * after a power cut. It is never assumed, since a wrong word can repeat a page: give it only if you
 * know what became of each disk. See journal/lost-majority.md.
 */
final class IntactDisks {
  private static final PeerQuestion<Boolean, Boolean> WORD =
      new PeerQuestion<>("intact-disks", Boolean.class, Boolean.class);
  private static final long ASK_MILLIS = 2_000;

  /** As long as a client waits for one {@code recover}. */
  private static final long STANDS_MILLIS = 60_000;

  private volatile long until = Long.MIN_VALUE;

  IntactDisks(Peers peers) {
    peers.answer(
        WORD,
        given -> {
          until = given ? ClusterClock.monotonicMillis() + STANDS_MILLIS : Long.MIN_VALUE;
          return completedFuture(given);
        });
  }

  /** Gives the word to every node, or takes an earlier one back. A node may miss it. */
  static CompletableFuture<?> tell(Peers peers, boolean given) {
    return LinkedFutures.all(
        peers.live().stream()
            .map(node -> peers.ask(node, WORD, given, ASK_MILLIS).exceptionally(_ -> false))
            .toList());
  }

  boolean areVouchedFor() {
    return ClusterClock.monotonicMillis() < until;
  }
}
