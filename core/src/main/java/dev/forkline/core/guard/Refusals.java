package dev.forkline.core.guard;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;

/**
 * Holds one node's confirmed calls back from a tool that keeps answering them with 429, so that
 * they wait here, oldest first, and not in ever longer pauses between retries. Only that tool's own
 * 429s count: what other namespaces meet at its server holds back nothing but guesses.
 */
final class Refusals {
  /** How a call gets out of the queue. */
  enum Way {
    IN_ORDER,

    /** In order too, but past the workflows that have been refused. */
    UNTRIED,

    YOUNGEST,
    IN_TURN,

    /** For its deadline. It takes no place, and its 429 holds nobody back. */
    PAST_THE_LIMIT
  }

  /** Down at one place, the 429s may be about the oldest calls and not about load. */
  private static final List<Way> AT_ONE_PLACE =
      List.of(Way.YOUNGEST, Way.UNTRIED, Way.IN_TURN, Way.IN_ORDER);

  private static final int MAX_WORKFLOWS_KEPT = 4_096;
  private static final int PARTS_OF_A_DEADLINE = 3;

  /** Of its time to a deadline, a call waits out all but one of so many parts at most. */
  private static final int PARTS_TO_A_LAST_CHANCE = 10;

  private static final long LOOK_MILLIS = 5 * Pacing.BUSY_MILLIS;

  /** A few 429s, or a small share, may be about single calls and not about load. */
  private static final int MANY = 10;

  /**
   * What a 429 takes from the limit, and what an answer adds. They balance when one attempt in
   * three is refused, so a tool that refuses fewer than that whatever its load is not choked.
   */
  private static final double LOSS = 0.5;

  private static final double GAIN = 0.25;

  private static final long MEMORY_MILLIS = 3_000;

  // So many 429s with no answer between them stop guesses for a moment.
  private static final int RUN = 2;
  private static final long STAND_BACK_MILLIS = 2_000;

  private final FadingSum throttled = new FadingSum(MEMORY_MILLIS);
  private final FadingSum answered = new FadingSum(MEMORY_MILLIS);
  private final FadingSum answeredMillis = new FadingSum(MEMORY_MILLIS);

  /** Without calls past the limit, whose 429s are not counted either. */
  private final FadingSum answeredWithin = new FadingSum(MEMORY_MILLIS);

  private long noGuessUntil = Long.MIN_VALUE;
  private double limit;
  private long throttledAt;
  private long lookedAt;
  private int turn;
  private int inARow;

  /** When a call whose turn had come by priority and age last succeeded. */
  private long movedAt;

  /** The starts of the workflows that have been refused since calls were first held back. */
  private final SequencedSet<Long> refusedWorkflows = new LinkedHashSet<>();

  void answered(CallPermit pass, long tookMillis, long now) {
    movedAt = pass.way == Way.IN_ORDER ? now : movedAt;
    inARow = 0;
    answered.add(1, now);
    answeredWithin.add(pass.way == Way.PAST_THE_LIMIT ? 0 : 1, now);
    answeredMillis.add((double) tookMillis, now);
    limit += limit(now) < Quota.UNLIMITED ? GAIN : 0;
  }

  void throttled(CallPermit pass, int open, long now) {
    throttled.add(1, now);
    if (limit(now) < Quota.UNLIMITED) {
      limit = Math.max(1, limit - LOSS);
      refusedWorkflows.addLast(pass.workflowStartedAt);
      if (refusedWorkflows.size() > MAX_WORKFLOWS_KEPT) {
        refusedWorkflows.removeFirst();
      }
    } else if (isFlood(open, now)) {
      limit = open + 1;
    }
    throttledAt = now;
    noGuessUntil = ++inARow >= RUN ? now + STAND_BACK_MILLIS : noGuessUntil;
  }

  /** Each refused guess makes room for the next, until the server's ledger has heard of them. */
  boolean stopGuesses(long now) {
    return now < noGuessUntil;
  }

  /** The share must be beyond chance, or a cold start would choke a tool that refuses at random. */
  private boolean isFlood(int open, long now) {
    double refused = throttled.get(now);
    return refused >= MANY
        && refused - 2 * Math.sqrt(refused) >= GAIN / LOSS * (answered.get(now) + open);
  }

  /** How long a slot rests after a 429. Else the whole queue would rush through it. */
  long restMillis(long now) {
    double callMillis = answeredMillis.get(now) / Math.max(Double.MIN_NORMAL, answered.get(now));
    return Math.clamp((long) callMillis, Pacing.BUSY_MILLIS, 2 * MEMORY_MILLIS / 3);
  }

  /** Asked once for each place. */
  Way nextWay(long now) {
    if (limit(now) > 1) {
      return Way.IN_ORDER;
    }
    Way way = AT_ONE_PLACE.get(turn);
    turn = (turn + 1) % AT_ONE_PLACE.size();
    return way;
  }

  boolean hasRefused(long workflowStartedAt) {
    return refusedWorkflows.contains(workflowStartedAt);
  }

  /** Whether to look now for calls that it has held too long, which in a moving queue are rare. */
  boolean takeLook(long now) {
    boolean due =
        limit(now) < Quota.UNLIMITED
            && (now - movedAt >= MEMORY_MILLIS || now - lookedAt >= LOOK_MILLIS);
    lookedAt = due ? now : lookedAt;
    return due;
  }

  /**
   * Only a call can show whether the tool would take this one, whose time is running out. A success
   * at the head of the queue renews its patience, but may have come from a call that jumped it.
   */
  boolean hasHeldTooLong(CallPermit pass, long now) {
    long time = pass.deadline - pass.askedAt;
    long patience = Math.max(MEMORY_MILLIS, time / PARTS_OF_A_DEADLINE);
    long lastChanceAt = pass.deadline - Math.max(MEMORY_MILLIS, time / PARTS_TO_A_LAST_CHANCE);
    return now - Math.max(pass.askedAt, movedAt) >= patience
        || (now >= Math.max(lastChanceAt, pass.askedAt + MEMORY_MILLIS)
            && now < pass.deadline
            && isMostlyRefusing(now));
  }

  /** A tool that is merely full takes two calls in three, and its queue is the better chance. */
  private boolean isMostlyRefusing(long now) {
    return throttled.get(now) > answeredWithin.get(now);
  }

  /** It is lifted as soon as the 429s have stopped. */
  int limit(long now) {
    if (now - throttledAt > MEMORY_MILLIS) {
      limit = 0;
      refusedWorkflows.clear();
    }
    return limit == 0 ? Quota.UNLIMITED : (int) Math.min(Quota.UNLIMITED, Math.ceil(limit));
  }
}
