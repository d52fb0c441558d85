package dev.forkline.core.guard;

import dev.forkline.core.guard.Mail.Seat;
import dev.forkline.core.guard.Mail.Sender;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The shards that this node leads. */
final class Seats {
  private final long life;
  private final Map<Integer, Seat> seats = new TreeMap<>();
  private volatile Sender sender;
  private long workerLostAt;

  Seats(long life) {
    this.life = life;
    sender = new Sender(life, 0, List.of());
  }

  synchronized void seated(int shard, long term, long now) {
    seats.put(shard, new Seat(shard, term, false, now));
    publish();
  }

  /** A worker that is gone could not say what it had open, so that much doubt stays. */
  synchronized void tookOver(int shard) {
    seats.computeIfPresent(
        shard,
        (_, seat) -> new Seat(shard, seat.term(), true, Math.min(seat.doubtAt(), workerLostAt)));
    publish();
  }

  synchronized void resigned(int shard) {
    seats.remove(shard);
    publish();
  }

  synchronized void workerLost(long now) {
    workerLostAt = now;
  }

  private void publish() {
    sender = new Sender(life, sender.revision() + 1, List.copyOf(seats.values()));
  }

  Sender sender() {
    return sender;
  }

  long life() {
    return life;
  }

  long revision() {
    return sender.revision();
  }
}
