package dev.forkline.core.guard;

import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a deposed keeper from tying a lease to a seat that its successor never knew of. A node that
 * has gained a seat gets no grant until the keeper has proved its own seat since.
 */
final class KeeperProof {
  private final SeatLog log;
  private final Runnable wake;
  private @Nullable PendingLogWrite<Map<Holder, List<Mail.Seat>>> round;

  KeeperProof(SeatLog log, Runnable wake) {
    this.log = log;
    this.wake = wake;
  }

  boolean hasNews() {
    return round != null && round.isDone();
  }

  void review(Collection<Holder> holders, long now) {
    if (round != null && round.isDone()) {
      round.what.forEach(Holder::vouchFor);
      round = null;
    }
    if (round == null && !holders.stream().allMatch(Holder::isVouchedFor)) {
      var seats = new LinkedHashMap<Holder, List<Mail.Seat>>();
      holders.forEach(holder -> seats.put(holder, holder.sender.seats()));
      round = new PendingLogWrite<>(seats, now, wake);
      log.afterRound(round);
    }
  }
}
