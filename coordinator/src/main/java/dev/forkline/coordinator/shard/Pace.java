package dev.forkline.coordinator.shard;

import dev.forkline.core.shard.Urgency;

/**
 * When a leader cuts its next batch. A round of replication costs milliseconds of CPU whatever it
 * carries, so each node has a budget of rounds, which its leaders share equally. A calm shard has
 * rounds saved up and cuts at once; a busy one lingers, and its batches grow instead.
 */
final class Pace {
  static final long NEVER = Long.MAX_VALUE;
  static final long LAZY_MILLIS = 100;

  private static final long NODE_ROUNDS_PER_SECOND = Long.getLong("forkline.rounds", 200);
  private static final long LONGEST_LINGER_MILLIS = Long.getLong("forkline.linger", 40);

  /** Enough for one workflow's submission, writes and end to follow each other with no linger. */
  private static final long SAVED_ROUNDS = 8;

  /** When the shard will have earned all the rounds that it has used. */
  private long paidAt = Long.MIN_VALUE / 2;

  private long lazySince = NEVER;

  long dueAt(Urgency urgency, int leaders, long now) {
    return switch (urgency) {
      case NONE -> NEVER;
      case URGENT -> paidAt - (SAVED_ROUNDS - 1) * interval(leaders);
      case LAZY -> {
        lazySince = Math.min(lazySince, now);
        yield lazySince + LAZY_MILLIS;
      }
    };
  }

  void cut(int leaders, long now) {
    paidAt = Math.max(paidAt, now) + interval(leaders);
    lazySince = NEVER;
  }

  private static long interval(int leaders) {
    return Math.min(1000L * leaders / NODE_ROUNDS_PER_SECOND, LONGEST_LINGER_MILLIS);
  }
}
