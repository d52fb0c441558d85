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
 * workflows' steps take, and half as long again if it is very busy. So a node that leads fewer
 * shards makes fewer rounds.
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

  /** A batch has a bound on its bytes, so to linger past this would cap what a shard carries. */
  private static final double FACTS_WORTH_A_ROUND = 600;

  /** Enough for one workflow's submission, writes and end to follow each other with no linger. */
  private static final long SAVED_ROUNDS = 8;

  private static final double UNNOTICED_PART_OF_A_STEP = 0.1;

  /** Twice as long saves no more CPU. See journal/rounds.md. */
  private static final double MOST_STRETCH = 1.5;

  private static final double WORKFLOWS_AVERAGED = 32;
  private static final double FEWEST_WORTH_COUNTING = 2;

  /** A mean of speeds, in which quick workflows outweigh slow ones. */
  private double stepsPerMilli = Double.NaN;

  private double factsPerSecond;
  private double waitersPerSecond;

  /** The mean time between its batches, or 0 unless its workflows are slow beside that. */
  private long unnoticedLinger;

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

  /**
   * Until when a batch with so many waiters waits for more. To cut as the usual number is reached
   * takes fewer rounds than to cut by the clock, for the same mean wait: the last waits for
   * nothing.
   */
  long gathersUntil(int waiters) {
    double usual = waitersPerSecond * unnoticedLinger / 1000;
    return usual < FEWEST_WORTH_COUNTING || waiters > usual ? 0 : cutAt + 2 * unnoticedLinger;
  }

  /** Before each {@link #cut}. */
  void noteWaiters(int waiters, long now) {
    waitersPerSecond = waitersPerSecond * Math.exp((cutAt - now) / 1000.0) + waiters;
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
    double stretch = Math.clamp(factsPerSecond / BUSY_FACTS_PER_SECOND, 1, MOST_STRETCH);
    double share =
        Math.max(
            Math.min(1000.0 * leadersHere / NODE_ROUNDS_PER_SECOND, LONGEST_LINGER_MILLIS),
            stretch * Math.min(unnoticed, LONGEST_LINGER_MILLIS));
    share = Math.min(share, 1000 * FACTS_WORTH_A_ROUND / Math.max(1, factsPerSecond));
    double busy = Math.min(1, factsPerSecond / BUSY_FACTS_PER_SECOND);
    long interval =
        (long) Math.max(share * busy, Math.min(gapMillis * leadersHere, STRAINED_LINGER_MILLIS));
    paidAt = Math.min(Math.max(paidAt, now) + interval, now + SAVED_ROUNDS * interval);
    urgentAt = paidAt - (SAVED_ROUNDS - 1) * interval;
    unnoticedLinger = 2 * unnoticed >= share ? (long) (share * busy) : 0;
    cutAt = now;
    lazySince = NEVER;
  }
}
