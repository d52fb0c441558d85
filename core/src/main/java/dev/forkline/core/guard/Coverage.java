package dev.forkline.core.guard;

import dev.forkline.core.guard.Mail.Seat;
import java.util.Collection;
import java.util.function.IntToLongFunction;

/**
 * Works out whether a ledger hears of every call to its tool.
 *
 * <p>Only a shard's leader can start a call, and a new leader counts the calls of earlier ones. So
 * once every shard's newest leader reports, no other node matters, alive or dead, known or not.
 */
final class Coverage {
  private final long[] terms;
  private final IntToLongFunction knownTerm;

  /** Whether it has heard of more shards than it counts, so that its keeper is deposed. */
  private boolean outgrown;

  /**
   * {@code knownTerm} is what the ledger's own node knows of each shard. Without it, a deposed
   * leader that reports first would stand in for its successor.
   */
  Coverage(int shards, IntToLongFunction knownTerm) {
    terms = new long[shards];
    this.knownTerm = knownTerm;
  }

  void heard(Mail.Sender sender) {
    for (Seat seat : sender.seats()) {
      if (seat.shard() < terms.length) {
        terms[seat.shard()] = Math.max(terms[seat.shard()], seat.term());
      } else {
        outgrown = true;
      }
    }
  }

  boolean leadsAny(Holder holder) {
    return holder.sender.seats().stream().anyMatch(this::isNewest);
  }

  boolean isComplete(Collection<Holder> holders) {
    // A term has one leader, so no shard is counted twice.
    return !outgrown
        && holders.stream()
                .flatMap(holder -> holder.sender.seats().stream())
                .filter(this::isNewest)
                .filter(Seat::tookOver)
                .count()
            == terms.length;
  }

  private boolean isNewest(Seat seat) {
    return seat.shard() >= terms.length
        || seat.term() == Math.max(terms[seat.shard()], knownTerm.applyAsLong(seat.shard()));
  }
}
