package dev.forkline.coordinator.health;

import java.util.Collection;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Compares one reading of this node with its live peers'. A node ails only where most of the
 * cluster does much better. So fewer than half can ail in one way, and none if all are busy.
 */
record Diagnosis(Vitals own, Collection<Vitals> peers) {
  static final int TIMES_SLOWER = 4;
  private static final int WAITS_PER_SYNC = 4;

  /** A process that has more of its cores than this may be waiting for its own threads. */
  private static final double STARVED_SHARE = 0.4;

  /** Below these, being slower than the others does no harm. */
  private static final long HARMFUL_DELAY_MILLIS = 100;

  static final long HARMFUL_SYNC_MILLIS = 100;

  /** Unless real work shows that it keeps up, as it does while a host steals a core or two. */
  private static final long HARMFUL_CPU_WAIT_MILLIS = 60;

  /** Less is enough to explain a delay, or to show that a node that was sick is not yet well. */
  private static final long SUSPECT_SYNC_MILLIS = 25;

  private static final long SUSPECT_CPU_WAIT_MILLIS = 4;

  @Nullable Ailment ailment(boolean wasSick) {
    boolean behind = isSlower(Vitals::delayMillis, HARMFUL_DELAY_MILLIS);
    boolean suspect = behind || wasSick;
    if (own.diskFull() && most(peer -> !peer.diskFull())) {
      return Ailment.FULL_DISK;
    }
    // A sync also waits for a core, a few times, so the disk is blamed only for more than that.
    if (isSlower(Vitals::syncMillis, suspect ? SUSPECT_SYNC_MILLIS : HARMFUL_SYNC_MILLIS)
        && own.syncMillis() > WAITS_PER_SYNC * own.cpuWaitMillis()) {
      return Ailment.SLOW_DISK;
    }
    long harmfulWait = suspect || own.light() ? HARMFUL_CPU_WAIT_MILLIS : HARMFUL_DELAY_MILLIS;
    if (own.busyShare() < STARVED_SHARE
        && (isSlower(Vitals::cpuWaitMillis, harmfulWait) || (suspect && isCrowdedOut()))) {
      return Ailment.STARVED_CPU;
    }
    if (own.heapFull() && most(Vitals::hasRoom)) {
      return Ailment.FULL_HEAP;
    }
    return behind && !own.light() && !waitsForDisks() && anyHasRoom() ? Ailment.BEHIND : null;
  }

  /**
   * The same, unless the next leader would only fall behind in its turn: it has to load the shard,
   * and may be as cold.
   */
  @Nullable Ailment curable(boolean wasSick, long shardsLed, boolean warmingUp) {
    Ailment found = ailment(wasSick);
    return found == Ailment.BEHIND && (warmingUp || shardsLed < 2) ? null : found;
  }

  boolean anyHasRoom() {
    return peers.stream().anyMatch(Vitals::hasRoom);
  }

  /** A commit can do without one slow disk, and not without two. Nor could the next leader's. */
  private boolean waitsForDisks() {
    return Stream.concat(Stream.of(own), peers.stream())
            .filter(node -> WAITS_PER_SYNC * node.syncMillis() >= own.delayMillis())
            .count()
        >= 2;
  }

  /** A short wait alone says little: a healthy node that is busy has those too. */
  private boolean isCrowdedOut() {
    return own.isCrowded()
        && own.cpuWaitMillis() >= SUSPECT_CPU_WAIT_MILLIS
        && most(peer -> !peer.isCrowded());
  }

  private boolean isSlower(ToLongFunction<Vitals> millis, long harmfulMillis) {
    long here = millis.applyAsLong(own);
    return here >= harmfulMillis && most(peer -> TIMES_SLOWER * millis.applyAsLong(peer) <= here);
  }

  private boolean most(Predicate<Vitals> better) {
    return 2 * peers.stream().filter(better).count() > peers.size() + 1;
  }
}
