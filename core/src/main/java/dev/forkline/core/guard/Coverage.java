package dev.forkline.core.guard;

import dev.forkline.core.guard.Mail.Seat;
import java.util.Collection;

/**
 * Works out whether a ledger hears of every call to its tool.
 *
 * <p>Only a shard's leader can start a call, and a new leader counts the calls of earlier ones. So
 * once every shard's newest leader reports, no other node matters, alive or dead, known or not.
 */
final class Coverage {
  private final long[] terms;

  /** A ledger knows its own term at once, or a deposed leader could stand in for its own node. */
  Coverage(int shards, int ownShard, long ownTerm) {
    terms = new long[shards];
    terms[ownShard] = ownTerm;
  }

  void heard(Mail.Sender sender) {
    sender
        .seats()
        .forEach(seat -> terms[seat.shard()] = Math.max(terms[seat.shard()], seat.term()));
  }

  boolean leadsAny(Holder holder) {
    return holder.sender.seats().stream().anyMatch(this::isNewest);
  }

  boolean isComplete(Collection<Holder> holders) {
    // A term has one leader, so no shard is counted twice.
    return holders.stream()
            .flatMap(holder -> holder.sender.seats().stream())
            .filter(this::isNewest)
            .filter(Seat::tookOver)
            .count()
        == terms.length;
  }

  private boolean isNewest(Seat seat) {
    return seat.term() == terms[seat.shard()];
  }
}
