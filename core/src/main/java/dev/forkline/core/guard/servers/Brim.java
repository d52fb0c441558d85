package dev.forkline.core.guard.servers;

import java.util.Arrays;

/**
 * Finds the load at which a server's calls fail: by a 429, a 5xx, a broken connection or silence.
 *
 * <p>Some calls fail at any load. So each failure counts for a full server by how rare failures
 * usually are, and each call that is sent counts against. The brim is the load from which, lately,
 * the sum is highest, if that is beyond chance.
 */
final class Brim {
  /** The share of calls that a full server fails, at the least. */
  private static final double FULL = 0.1;

  /** The most that is ever taken for a healthy server's share. */
  private static final double HEALTHY = 0.03;

  /** The logarithm of the odds at which the sum is believed, either way. */
  private static final double SURE = 5;

  private static final int USUAL_CALLS = 5_000;

  /** Each failure that bears a brim out doubles the time for which it is kept. */
  private static final long FIRST_KEPT_MILLIS = 120_000;

  private static final long LONGEST_KEPT_MILLIS = 3_600_000;

  private double[] scores = {};
  private double calls = 1 / HEALTHY;
  private double failures = 0.2;
  private int load;

  /** The failures that the brim rests on. */
  private int support;

  /** Whether some of those were more than late. */
  private boolean refused;

  private long keptMillis;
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
   * Takes back failures that were only late answers, as after a pause of some process. If the
   * server {@code queues}, they were late for a reason, and the brim stays for its shortest time.
   */
  void retract(int answeredLate, boolean queues, long now) {
    if (refused || support <= 0 || answeredLate == 0) {
      return;
    }
    support -= answeredLate;
    if (support <= 0 && queues) {
      keptMillis = 0;
      until = Math.min(until, now + FIRST_KEPT_MILLIS);
    } else if (support <= 0) {
      forget();
      Arrays.fill(scores, 0);
    }
  }

  private void forget() {
    load = 0;
    support = 0;
    refused = false;
    keptMillis = 0;
    until = 0;
  }

  /** Returns whether the failure is put down to load. */
  boolean failed(int open, boolean onlyLate, long now) {
    score(open, StrictMath.log(FULL / Math.clamp(failures / calls, 1.0 / USUAL_CALLS, HEALTHY)));
    double sum = 0;
    double highest = SURE;
    int from = -1;
    for (int rung = scores.length - 1; rung >= 0; rung--) {
      sum += scores[rung];
      from = sum > highest ? rung : from;
      highest = Math.max(highest, sum);
    }
    if (from < 0 || from > Scale.rung(open)) {
      failures++;
      return false;
    }
    support++;
    refused |= !onlyLate;
    int found = (int) Math.ceil(Scale.load(from));
    load = load(now) > 0 ? Math.min(load, found) : found;
    keptMillis = Math.clamp(2 * keptMillis, FIRST_KEPT_MILLIS, LONGEST_KEPT_MILLIS);
    until = Math.max(until, now + keptMillis);
    return true;
  }

  private void score(int open, double points) {
    int rung = Scale.rung(open);
    if (rung >= scores.length) {
      scores = Arrays.copyOf(scores, rung + 1);
    }
    scores[rung] += points;
  }

  /** Whether calls have lately been sent at this load and above, and too few of them failed. */
  boolean refutes(int brim) {
    double sum = 0;
    for (int rung = Scale.rung(brim); rung < scores.length; rung++) {
      sum += scores[rung];
    }
    return sum < -SURE;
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
