package dev.forkline.core.sharing;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** The other coordinators: how their clocks stand, and which of them keeps each query. */
final class SharingPeers {
  /** How long a keeper that gave no answer is passed over. */
  private static final long SHUN_MILLIS = 2_000;

  /** A clock that seems further ahead than any may be shows that this machine was suspended. */
  private static final long MAX_LEAD_MILLIS = 1_000;

  /** That process's clock is ahead of this node's by at least {@code leadMillis}. */
  private record Bearing(long life, long leadMillis) {}

  private final String self;
  private final Map<String, Bearing> bearings = new HashMap<>();
  private final Map<String, Long> shunnedUntil = new HashMap<>();

  SharingPeers(String self) {
    this.self = self;
  }

  void heard(String node, ShareMail mail, long now) {
    long lead = Math.min(mail.sentAt() - now, MAX_LEAD_MILLIS);
    bearings.put(node, new Bearing(mail.sender().life(), lead));
  }

  /** 0 if it has not been heard from. */
  long lifeOf(String node) {
    Bearing bearing = bearings.get(node);
    return bearing == null ? 0 : bearing.life();
  }

  /**
   * The call with its times on that node's clock; null if it has not been heard from. The delay of
   * its last mail only makes the call look older.
   */
  @Nullable SharedCall inTimeOf(String node, SharedCall call) {
    if (node.equals(self)) {
      return call;
    }
    Bearing bearing = bearings.get(node);
    return bearing == null ? null : call.shifted(bearing.leadMillis());
  }

  void shun(String node, long now) {
    shunnedUntil.put(node, now + SHUN_MILLIS);
  }

  /** By rendezvous hashing, so nodes that disagree about one member agree on most queries. */
  String keeperOf(SharedQuery query, List<String> live, long now) {
    String keeper = self;
    for (String node : live) {
      boolean shunned = now < shunnedUntil.getOrDefault(node, Long.MIN_VALUE);
      if (!shunned && rank(query, node) > rank(query, keeper)) {
        keeper = node;
      }
    }
    return keeper;
  }

  private static long rank(SharedQuery query, String node) {
    long name = (long) node.hashCode() << 32 | Integer.toUnsignedLong(query.args().hashCode());
    return new SplittableRandom(name ^ query.tool().hashCode()).nextLong();
  }

  void forgetAllBut(List<String> nodes) {
    bearings.keySet().retainAll(nodes);
    shunnedUntil.keySet().retainAll(nodes);
  }
}
