package dev.forkline.core.guard.servers;

import java.util.Arrays;

/**
 * Finds the load at which a server's calls fail: by a 429, a 5xx, a broken connection or silence.
 *
 * <p>Some calls fail at any load. So each failure counts for a full server by how rare failures
 * usually are, and each call that is sent counts against. The brim is the load from which, lately,
 * the sum is highest, if that is beyond chance.
 */
final class FailureLoad {
  /** The share of calls that a full server fails, at the least. */
  private static final double FULL = 0.1;

  /** The most that is ever taken for a healthy server's share. */
  private static final double HEALTHY = 0.03;

  /**
   * The sum that is believed, as a multiple of the logarithm of the load. A busier server has more
   * calls to fail together by chance, and gives the evidence sooner when it is full.
   */
  private static final double SURE = 1.5;

  private static final int USUAL_CALLS = 5_000;

  /** A brim is kept for so many rounds of calls, doubled for each failure that bears it out. */
  private static final int KEPT_ROUNDS = 60;

  private static final long LONGEST_KEPT_MILLIS = 3_600_000;

  private double[] scores = {};
  private double calls = 1 / HEALTHY;
  private double failures = 0.2;
  private int load;

  /** The failures that the brim rests on, and those of them that may yet be answered. */
  private int support;

  private int onlyOverdue;
  private long failedAt;
  private long until;

  void sent(int open, double kept) {
    for (int rung = 0; rung < scores.length; rung++) {
      scores[rung] *= kept;
    }
    score(open, -FULL);
    calls += 1 - calls / USUAL_CALLS;
    failures -= failures / USUAL_CALLS;
    if (load > 0 && open >= load && refutes(load)) {
      forget();
    }
  }

  /**
   * Takes back failures that were only late answers, as after a pause of some process. Each takes
   * another with it, since chance failures among them were believed only for their company.
   */
  void retract(int answeredLate, double roundMillis) {
    int mistaken = Math.min(onlyOverdue, answeredLate);
    onlyOverdue -= mistaken;
    support -= Math.min(support, 2 * mistaken);
    if (mistaken > 0 && support == 0) {
      forget();
      Arrays.fill(scores, 0);
    } else if (mistaken > 0) {
      until = Math.min(until, keptUntil(roundMillis));
    }
  }

  private void forget() {
    load = 0;
    support = 0;
    onlyOverdue = 0;
    until = 0;
  }

  /** Returns whether the failure is put down to load. */
  boolean failed(int open, boolean overdue, double roundMillis, long now) {
    score(open, StrictMath.log(FULL / Math.clamp(failures / calls, 1.0 / USUAL_CALLS, HEALTHY)));
    double sum = 0;
    double highest = sure(open);
    int from = -1;
    for (int rung = scores.length - 1; rung >= 0; rung--) {
      sum += scores[rung];
      from = sum > highest ? rung : from;
      highest = Math.max(highest, sum);
    }
    if (from < 0 || from > LogScale.rung(open)) {
      failures++;
      return false;
    }
    support++;
    onlyOverdue += overdue ? 1 : 0;
    int found = (int) Math.ceil(LogScale.load(from));
    load = load(now) > 0 ? Math.min(load, found) : found;
    failedAt = now;
    until = Math.max(until, keptUntil(roundMillis));
    return true;
  }

  private static double sure(int open) {
    return SURE * StrictMath.log(open + 1 / FULL);
  }

  private long keptUntil(double roundMillis) {
    double kept = Math.scalb(KEPT_ROUNDS * roundMillis, support);
    return failedAt + Math.min((long) kept, LONGEST_KEPT_MILLIS);
  }

  private void score(int open, double points) {
    int rung = LogScale.rung(open);
    if (rung >= scores.length) {
      scores = Arrays.copyOf(scores, rung + 1);
    }
    scores[rung] += points;
  }

  /** Whether calls have lately been sent at this load and above, and too few of them failed. */
  boolean refutes(int brim) {
    double sum = 0;
    for (int rung = LogScale.rung(brim); rung < scores.length; rung++) {
      sum += scores[rung];
    }
    return sum < -sure(brim);
  }

  void recall(Capacity known) {
    if (load == 0) {
      load = known.brim();
      until = known.brimUntil();
    }
  }

  /** 0 if there is none. */
  int load(long now) {
    return now < until ? load : 0;
  }

  long until() {
    return until;
  }
}
