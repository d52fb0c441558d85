package dev.forkline.core.guard;

import dev.forkline.core.guard.Mail.Need;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/** Divides a limit among nodes. */
final class Shares {
  private Shares() {}

  /**
   * Meets every need, and spreads the rest by weight. If there is too little, each gets its
   * proportion, and what does not divide goes to the oldest workflows. So a limit of one serves any
   * number of nodes in order.
   */
  static int[] divide(int capacity, List<Need> needs) {
    long wanted = wanted(needs);
    double weights = needs.stream().mapToDouble(Need::weight).sum();
    int[] shares = new int[needs.size()];
    int left = capacity;
    for (int i = 0; i < shares.length; i++) {
      Need need = needs.get(i);
      long wants = need.used() + (long) need.queued();
      if (wanted > capacity) {
        shares[i] = (int) (capacity * wants / wanted);
      } else {
        double part = weights > 0 ? need.weight() / weights : 0;
        shares[i] = (int) (wants + (long) ((capacity - wanted) * part));
      }
      left -= shares[i];
    }
    Comparator<Need> first =
        wanted > capacity
            ? Comparator.comparingLong(Need::oldest)
            : Comparator.comparingDouble(Need::weight).reversed();
    IntStream.range(0, shares.length)
        .filter(i -> wanted > capacity ? needs.get(i).queued() > 0 : needs.get(i).weight() > 0)
        .boxed()
        .sorted(Comparator.comparing(needs::get, first))
        .limit(Math.max(0, left))
        .forEach(i -> shares[i]++);
    return shares;
  }

  static long wanted(List<Need> needs) {
    return needs.stream().mapToLong(need -> need.used() + (long) need.queued()).sum();
  }
}
