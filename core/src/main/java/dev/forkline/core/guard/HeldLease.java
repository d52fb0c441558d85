package dev.forkline.core.guard;

import dev.forkline.core.guard.Mail.Lease;
import dev.forkline.core.guard.Mail.Serial;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The lease that a gate holds, and what it keeps in case its node must open the next ledger. */
final class HeldLease {
  private final Map<String, Long> fullAt = new TreeMap<>();
  private Serial obeyed = Serial.NONE;

  /** The last grant that has come from a keeper before the present one. */
  private Serial earlier = Serial.NONE;

  private @Nullable Lease lease;
  private @Nullable String keeper;

  /** Returns false for a grant that is late, or from a keeper that has been replaced. */
  boolean obey(String from, Serial serial) {
    if (!serial.isAfter(obeyed)) {
      return false;
    }
    earlier = serial.term() > obeyed.term() ? obeyed : earlier;
    obeyed = serial;
    keeper = from;
    return true;
  }

  /** Whether a grant is from a keeper that has been replaced, and comes for the first time. */
  boolean takesAsOvertaken(Serial serial) {
    boolean first = serial.term() < obeyed.term() && serial.isAfter(earlier);
    earlier = first ? serial : earlier;
    return first;
  }

  /** Whether this node made the last grant. Any other will pass over the gate's next report. */
  boolean isKeptBy(@Nullable String node) {
    return node != null && node.equals(keeper);
  }

  void renew(Lease next, long now) {
    lease = next;
    fullAt.putAll(next.fullAt());
    fullAt.values().removeIf(at -> at <= now);
  }

  void end() {
    lease = null;
  }

  /**
   * A ledger may forget a node once every shard that it knew it to lead has another leader. So a
   * lease is good only while one of those is kept.
   */
  boolean isOutlived(LedShards seats) {
    return lease != null && !seats.keptAnySince(lease.revision());
  }

  boolean hasLapsed(long now) {
    return lease != null && now >= lease.until();
  }

  /** With no lease, a declared limit admits nothing. */
  int slots(Quota quota) {
    if (quota.concurrency() == 0) {
      return Quota.UNLIMITED;
    }
    return lease == null || lease.slots() == Quota.UNLIMITED ? 0 : lease.slots();
  }

  int guessSlots(Quota quota) {
    return lease == null || quota.concurrency() == 0
        ? slots(quota)
        : Math.min(slots(quota), lease.guessSlots());
  }

  int elsewhere() {
    return lease == null ? 0 : lease.elsewhere();
  }

  Serial obeyed() {
    return obeyed;
  }

  boolean knowsOfRefill(long now) {
    return fullAt.values().stream().anyMatch(at -> at > now);
  }

  Map<String, Long> fullAt() {
    return new TreeMap<>(fullAt);
  }
}
