package dev.forkline.worker;

import dev.forkline.core.worker.Downlink;
import dev.forkline.core.worker.WorkerState;
import dev.forkline.worker.pool.GatewayContact;
import java.util.BitSet;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a draining worker may exit. A leader may have logged an intent that names this
 * worker and not sent it yet. Were the worker gone, nobody could say that it was never sent.
 */
final class Drain {
  /** Once every shard is clear, a coordinator that says nothing is waited for this long. */
  private static final long ANSWER_MILLIS = 6_000;

  /** With no link for this long, there is nobody left to answer. */
  private static final long ALONE_MILLIS = 1_000;

  private static final long GIVE_UP_MILLIS = 60_000;

  private final long beganAt;

  /** Null unless it is a pool's worker. */
  private final @Nullable GatewayContact gateway;

  private final Set<String> answered = new HashSet<>();
  private final BitSet clearShards = new BitSet();
  private int shardCount;
  private long lookedAt;

  /** For how long it has waited for nothing but leaders. */
  private long idleMillis;

  Drain(long now, @Nullable GatewayContact gateway) {
    this.gateway = gateway;
    beganAt = now;
    lookedAt = now;
  }

  void heard(String coordinator, Downlink.Clear clear) {
    answered.add(coordinator);
    clear.shards().forEach(clearShards::set);
    shardCount = Math.max(shardCount, clear.shardCount()); // One may not know of a growth yet.
  }

  boolean isOver(WorkerState state, Coordinators coordinators, long now) {
    long sinceLastLook = now - lookedAt;
    lookedAt = now;
    if (state.openCalls() > 0) {
      idleMillis = 0;
      return false;
    }
    if (!state.awaitsItsLine()) {
      idleMillis += sinceLastLook;
    }
    return isClean(state, coordinators, now) || idleMillis >= GIVE_UP_MILLIS;
  }

  /** A shard that is stalled may still commit an intent, however long ago it was logged. */
  boolean isClean(WorkerState state, Coordinators coordinators, long now) {
    if (gateway != null) {
      // The release of a staged write may be on the line, however long that takes.
      return state.isSettled() && !state.isBusy() && gateway.mayLeave(beganAt, now);
    }
    boolean allClear =
        shardCount > 0
            && clearShards.cardinality() >= shardCount
            && (answered.containsAll(coordinators.linked()) || now - beganAt >= ANSWER_MILLIS);
    return state.isSettled() && (allClear || coordinators.unlinkedForMillis(now) >= ALONE_MILLIS);
  }
}
