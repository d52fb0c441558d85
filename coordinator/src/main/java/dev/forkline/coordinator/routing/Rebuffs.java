package dev.forkline.coordinator.routing;

import dev.forkline.core.protocol.Reply;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Repeats a leader's refusal here, so that most of a storm need not travel to be refused. While a
 * leader refuses, it is sent twice what it takes, and a trickle that finds out when it has room.
 */
final class Rebuffs {
  /** A leader may refuse one namespace, or the runbooks of one tool, and take the rest. */
  record Flow(String leader, String namespace, String runbook) {}

  private static final double TRICKLE_PER_SECOND = 10;
  private static final int SENT_PER_TAKEN = 2;
  private static final double MOST_SAVED = 32;
  private static final long REMEMBER_MILLIS = 1_000;

  private static final class Rebuff {
    Reply.Refused refusal;
    long refusedAt;
    long earnedAt;
    double mayStillSend = TRICKLE_PER_SECOND;

    Rebuff(Reply.Refused refusal, long now) {
      this.refusal = refusal;
      earnedAt = now;
    }

    void earn(double submissions) {
      mayStillSend = Math.min(MOST_SAVED, mayStillSend + submissions);
    }

    boolean isOver(long now) {
      return now - refusedAt >= REMEMBER_MILLIS;
    }
  }

  private final LongSupplier clockMillis;
  private final Map<Flow, Rebuff> rebuffs = new HashMap<>();

  Rebuffs(LongSupplier clockMillis) {
    this.clockMillis = clockMillis;
  }

  /** The refusal to give at once, or null if the submission is to be sent. */
  synchronized Reply.@Nullable Refused refusal(Flow flow) {
    long now = clockMillis.getAsLong();
    Rebuff rebuff = rebuffs.get(flow);
    if (rebuff == null || rebuff.isOver(now)) {
      return null;
    }
    rebuff.earn((now - rebuff.earnedAt) * TRICKLE_PER_SECOND / 1000);
    rebuff.earnedAt = now;
    if (rebuff.mayStillSend < 1) {
      return rebuff.refusal;
    }
    rebuff.mayStillSend--;
    return null;
  }

  synchronized void answered(Flow flow, Reply reply) {
    long now = clockMillis.getAsLong();
    Rebuff rebuff = rebuffs.get(flow);
    if (reply instanceof Reply.Refused refusal && refusal.cause() == Reply.Cause.OVERLOADED) {
      if (rebuff == null || rebuff.isOver(now)) {
        rebuffs.values().removeIf(other -> other.isOver(now));
        rebuff = new Rebuff(refusal, now);
        rebuffs.put(flow, rebuff);
      }
      rebuff.refusal = refusal;
      rebuff.refusedAt = now;
    } else if (rebuff != null) {
      rebuff.earn(SENT_PER_TAKEN);
    }
  }
}
