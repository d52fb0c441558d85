package dev.forkline.core.port;

import dev.forkline.core.room.ByteBudget;
import dev.forkline.core.room.ReadRoom;
import dev.forkline.core.state.PoolId;
import dev.forkline.core.state.WorkerId;
import dev.forkline.runbook.tool.Tool;
import java.util.List;
import java.util.function.BooleanSupplier;

/** The cluster's own workers that this node has links to, and the way to those of pools. */
public interface Workers extends WorkerGroup {
  WorkerGroup pool(PoolId pool);

  /** The only workers that may be sent this tool's calls. */
  default WorkerGroup groupFor(String namespace, Tool tool) {
    PoolId pool = PoolId.of(namespace, tool);
    if (pool == null) {
      return this;
    }
    return tool.newerSyntax() == null ? pool(pool) : new UpgradedWorkers(pool(pool));
  }

  default WorkerGroup groupOf(WorkerId worker) {
    PoolId pool = worker.pool();
    return pool == null ? this : pool(pool);
  }

  /**
   * Sends for the workers that are linked only to other nodes, if they may have a call of this new
   * leader's shard or are {@code named}. The answer tells when there are no more to wait for.
   */
  default BooleanSupplier summon(int shard, int shards, List<WorkerId> named) {
    return () -> true;
  }

  /** Its own workers and those of pools that this node has lost. */
  WorkerLosses losses();

  /** False for a worker whose pool has been deleted, or may have been for all this node knows. */
  default boolean isBelieved(WorkerId worker) {
    return true;
  }

  /** For how long this node may have left its links unread, since its own threads are held up. */
  default long deafMillis() {
    return 0;
  }

  /** What the reads of the node's leaders may hold together. A leader asks for it once. */
  default ReadRoom readRoom() {
    return ReadRoom.unlimited();
  }

  /** The same for their steps' evaluated arguments. */
  default ArgsRoom argsRoom() {
    return ArgsRoom.unlimited();
  }

  /** For the long messages of the open approvals of one of so many shards. */
  default ByteBudget messageBudget(int shards) {
    return ByteBudget.unlimited();
  }

  /**
   * The first seals this node's calls, and any may have sealed an earlier leader's. There is none
   * until the cluster has the fourth format.
   */
  List<SealKey> sealKeys();
}
