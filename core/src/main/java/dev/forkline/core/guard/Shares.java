package dev.forkline.core.guard;

import dev.forkline.core.guard.Mail.Need;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Divides a limit among nodes. */
final class Shares {
  private Shares() {}

  /**
   * Meets every need, and spreads the rest by weight. If there is too little, it goes to one rank
   * of calls after another. In the rank that cannot be served whole, each node gets its proportion,
   * and what does not divide goes to the oldest workflows. So a limit of one serves any number of
   * nodes in order.
   */
  static int[] divide(int capacity, List<Need> needs) {
    long[] served = new long[needs.size()];
    for (int tier = 0; tier < WaitingCalls.TIERS; tier++) {
      long[] wants = wantsUpTo(tier, needs);
      if (LongStream.of(wants).sum() > capacity) {
        return ration(capacity, needs, served, wants);
      }
      served = wants;
    }
    return spread(capacity, needs);
  }

  /** A node can start a call only within a share that also holds the calls that it has open. */
  private static long[] wantsUpTo(int tier, List<Need> needs) {
    boolean all = needs.stream().allMatch(need -> queuedUpTo(tier, need) == need.queued());
    return needs.stream()
        .mapToLong(
            need -> all || queuedUpTo(tier, need) > 0 ? need.used() + queuedUpTo(tier, need) : 0)
        .toArray();
  }

  /** Calls of no known rank count as the last. */
  private static long queuedUpTo(int tier, Need need) {
    if (tier == WaitingCalls.TIERS - 1) {
      return need.queued();
    }
    List<Integer> ranks = need.ranks();
    return ranks == null ? 0 : ranks.stream().limit(tier + 1L).mapToLong(count -> count).sum();
  }

  private static int[] ration(int capacity, List<Need> needs, long[] served, long[] wants) {
    long left = capacity - LongStream.of(served).sum();
    long wanted = LongStream.of(wants).sum() - LongStream.of(served).sum();
    int[] shares =
        IntStream.range(0, served.length)
            .map(i -> (int) (served[i] + left * (wants[i] - served[i]) / wanted))
            .toArray();
    IntPredicate waits = i -> needs.get(i).queued() > 0 && wants[i] > served[i];
    return topUp(capacity, shares, waits, Comparator.comparing(i -> needs.get(i).oldest()));
  }

  private static int[] spread(int capacity, List<Need> needs) {
    long spare = capacity - wanted(needs);
    double weights = needs.stream().mapToDouble(Need::weight).sum();
    int[] shares =
        needs.stream()
            .mapToInt(
                it ->
                    it.used()
                        + it.queued()
                        + (int) (spare * (weights > 0 ? it.weight() / weights : 0)))
            .toArray();
    return topUp(
        capacity,
        shares,
        i -> needs.get(i).weight() > 0,
        Comparator.comparing(i -> -needs.get(i).weight()));
  }

  /** Hands out what did not divide, one to a node. */
  private static int[] topUp(
      int capacity, int[] shares, IntPredicate takes, Comparator<Integer> first) {
    IntStream.range(0, shares.length)
        .filter(takes)
        .boxed()
        .sorted(first)
        .limit(Math.max(0, capacity - IntStream.of(shares).sum()))
        .forEach(i -> shares[i]++);
    return shares;
  }

  static long wanted(List<Need> needs) {
    return needs.stream().mapToLong(need -> need.used() + (long) need.queued()).sum();
  }
}
