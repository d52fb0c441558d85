package dev.forkline.core.guard.servers;

import java.util.Arrays;

/** When the youngest few of a server's answered calls were sent. It had room for each of them. */
final class YoungestAnswers {
  /** One call can find the last place, or a path that is served apart. */
  private static final int CALLS = 3;

  /** The oldest first. */
  private final long[] sentAt = new long[CALLS];

  void add(long time) {
    sentAt[0] = Math.max(sentAt[0], time);
    Arrays.sort(sentAt);
  }

  boolean wereAllSentAfter(long time) {
    return sentAt[0] > time;
  }
}
