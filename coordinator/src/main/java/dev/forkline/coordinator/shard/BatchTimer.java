package dev.forkline.coordinator.shard;

import dev.forkline.core.shard.Urgency;
import dev.forkline.core.state.Batch;
import dev.forkline.core.state.Fact;
import dev.forkline.core.state.Phase;
import dev.forkline.core.state.Status;

/**
 * When a leader cuts its next batch. A round of replication costs far more CPU than a fact does, so
 * a busy node has a budget of rounds, which its leaders share: they linger, and batches grow.
 *
 * <p>A shard may linger past its share where nobody would notice: for a tenth of the time that its
 * workflows' steps take. So a node that leads fewer shards makes fewer rounds.
 *
 * <p>A shard with few facts has nothing to gather, and lingers in proportion. So a lone client on a
 * calm cluster never waits, however fast it asks.
 *
 * <p>A node that is short of CPU has even such shards linger, which leaves it to reads and clients.
 */
final class BatchTimer {
  static final long NEVER = Long.MAX_VALUE;
  static final long LAZY_MILLIS = 100;

  private static final double NODE_ROUNDS_PER_SECOND = 100;
  private static final double LONGEST_LINGER_MILLIS = 80;
  private static final double STRAINED_LINGER_MILLIS = 160;
  private static final double BUSY_FACTS_PER_SECOND = 200;

  /** Enough for one workflow's submission, writes and end to follow each other with no linger. */
  private static final long SAVED_ROUNDS = 8;

  private static final double UNNOTICED_PART_OF_A_STEP = 0.1;
  private static final double WORKFLOWS_AVERAGED = 32;

  /** A mean of speeds, in which quick workflows outweigh slow ones. */
  private double stepsPerMilli = Double.NaN;

  private double factsPerSecond;
  private long cutAt;
  private long urgentAt;

  /** When the shard will have earned all the rounds that it has used. */
  private long paidAt;

  private long lazySince = NEVER;

  long dueAt(Urgency urgency, long now) {
    return switch (urgency) {
      case NONE -> NEVER;
      case URGENT -> urgentAt;
      case LAZY -> {
        lazySince = Math.min(lazySince, now);
        yield Math.max(lazySince + LAZY_MILLIS, urgentAt);
      }
    };
  }

  /** Learns from the workflows that complete in a batch. */
  void note(Batch batch) {
    for (Fact fact : batch.facts()) {
      if (fact instanceof Fact.Advanced advanced
          && advanced.progress().phase() instanceof Phase.Ended end
          && end.status() == Status.COMPLETED) {
        completed(advanced.progress().committed(), end.at() - advanced.startedAt());
      }
    }
  }

  void completed(int steps, long millis) {
    double speed = (double) Math.max(1, steps) / Math.max(1, millis);
    stepsPerMilli =
        Double.isNaN(stepsPerMilli)
            ? speed
            : stepsPerMilli + (speed - stepsPerMilli) / WORKFLOWS_AVERAGED;
  }

  /** {@code gapMillis} is the mean time that the node wants between any two of its rounds. */
  void cut(int facts, int leadersHere, double gapMillis, long now) {
    factsPerSecond = factsPerSecond * Math.exp((cutAt - now) / 1000.0) + facts;
    double unnoticed = Double.isNaN(stepsPerMilli) ? 0 : UNNOTICED_PART_OF_A_STEP / stepsPerMilli;
    double share =
        Math.min(
            Math.max(1000.0 * leadersHere / NODE_ROUNDS_PER_SECOND, unnoticed),
            LONGEST_LINGER_MILLIS);
    double busy = Math.min(1, factsPerSecond / BUSY_FACTS_PER_SECOND);
    long interval =
        (long) Math.max(share * busy, Math.min(gapMillis * leadersHere, STRAINED_LINGER_MILLIS));
    paidAt = Math.min(Math.max(paidAt, now) + interval, now + SAVED_ROUNDS * interval);
    urgentAt = paidAt - (SAVED_ROUNDS - 1) * interval;
    cutAt = now;
    lazySince = NEVER;
  }
}
