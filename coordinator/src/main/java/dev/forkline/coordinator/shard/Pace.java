package dev.forkline.coordinator.shard;

import dev.forkline.core.shard.Urgency;

/**
 * When a leader cuts its next batch. A round of replication costs far more CPU than a fact does, so
 * a busy node has a budget of rounds, which its leaders share: they linger, and batches grow.
 *
 * <p>A shard with few facts has nothing to gather, and lingers in proportion. So a lone client on a
 * calm cluster never waits, however fast it asks.
 *
 * <p>On a node that is short of CPU, rounds queue for it, and every shard would always have one in
 * that queue, ahead of the threads that serve clients and start reads. So there a leader rests
 * after each round. The facts wait here, where it costs nothing, and the rounds get quicker.
 */
final class Pace {
  static final long NEVER = Long.MAX_VALUE;
  static final long LAZY_MILLIS = 100;

  private static final double NODE_ROUNDS_PER_SECOND = 100;
  private static final double LONGEST_LINGER_MILLIS = 80;
  private static final double BUSY_FACTS_PER_SECOND = 200;

  /** Enough for one workflow's submission, writes and end to follow each other with no linger. */
  private static final long SAVED_ROUNDS = 8;

  private static final double HARMLESS_QUEUEING_MILLIS = 20;
  private static final double REST_PER_QUEUEING = 2;
  private static final double LONGEST_REST_MILLIS = 200;

  /** So that one stalled round is soon forgotten. */
  private static final long MOST_QUEUEING_MILLIS = 400;

  private double queueingMillis;
  private long restUntil;
  private double factsPerSecond;
  private long cutAt;
  private long urgentAt;

  /** When the shard will have earned all the rounds that it has used. */
  private long paidAt;

  private long lazySince = NEVER;

  long dueAt(Urgency urgency, long now) {
    return switch (urgency) {
      case NONE -> NEVER;
      case URGENT -> Math.max(urgentAt, restUntil);
      case LAZY -> {
        lazySince = Math.min(lazySince, now);
        yield Math.max(lazySince + LAZY_MILLIS, restUntil);
      }
    };
  }

  void cut(int facts, int leadersHere, long now) {
    factsPerSecond = factsPerSecond * Math.exp((cutAt - now) / 1000.0) + facts;
    double share = Math.min(1000.0 * leadersHere / NODE_ROUNDS_PER_SECOND, LONGEST_LINGER_MILLIS);
    long interval = (long) (share * Math.min(1, factsPerSecond / BUSY_FACTS_PER_SECOND));
    paidAt = Math.min(Math.max(paidAt, now) + interval, now + SAVED_ROUNDS * interval);
    urgentAt = paidAt - (SAVED_ROUNDS - 1) * interval;
    cutAt = now;
    lazySince = NEVER;
  }

  /** {@code queuedMillis} is how much longer the round took than it needed to. */
  void committed(long queuedMillis, boolean strained, long now) {
    queueingMillis += (Math.min(queuedMillis, MOST_QUEUEING_MILLIS) - queueingMillis) / 4;
    double rest = REST_PER_QUEUEING * (queueingMillis - HARMLESS_QUEUEING_MILLIS);
    restUntil = strained ? now + (long) Math.clamp(rest, 0, LONGEST_REST_MILLIS) : 0;
  }
}
