package dev.forkline.core.shard;

import dev.forkline.core.protocol.FromWorker;
import dev.forkline.core.state.CallId;
import dev.forkline.core.state.Descent;
import dev.forkline.core.state.WorkflowKey;
import org.jspecify.annotations.Nullable;

/**
 * Which shard a leader leads, out of how many, and in which term.
 *
 * @param skewMillis how far this leader's clock may be from that of any other
 * @param descent from the shard's own log; null if the cluster has never had another count
 */
public record ShardTerm(
    int shard, int shards, long term, long skewMillis, @Nullable Descent descent) {
  public ShardTerm(int shard, int shards, long term, long skewMillis) {
    this(shard, shards, term, skewMillis, null);
  }

  /** For leaders that share one clock. */
  public ShardTerm(int shard, int shards, long term) {
    this(shard, shards, term, 0);
  }

  /** A node whose metadata is behind sends a parent what is now a child's. */
  public boolean owns(WorkflowKey key) {
    return descent == null || descent.owns(key);
  }

  /** The count by which others must address this leader, once there has been more than one. */
  public @Nullable Integer grownCount() {
    return descent == null ? null : descent.shards();
  }

  /** Whether this shard or one that it was split from made the call. */
  public boolean mayHold(CallId call) {
    return call.shard() == shard || (descent != null && descent.mayInherit(call));
  }

  /**
   * Whether a report is for this leader. A call's id names the shard that made it, which may have
   * lost the workflow since. If that one acknowledged a write, its worker would forget the outcome.
   */
  public boolean hears(FromWorker report) {
    return switch (report) {
      case FromWorker.WriteEnded ended -> mayHold(ended.call()) && owns(ended.write().workflow());
      case FromWorker.WriteOpen open -> mayHold(open.call()) && owns(open.write().workflow());
      case FromWorker.ReadEnded read -> mayHold(read.call());
      case FromWorker.ReadOverdue read -> mayHold(read.call());
      case FromWorker.ReadDropped read -> mayHold(read.call());
      case FromWorker.ReadLeft read -> mayHold(read.call());
      case FromWorker.Ready ready -> mayHold(ready.call());
      case FromWorker.ReadsDelayed reads -> reads.calls().stream().anyMatch(this::mayHold);
      case FromWorker.Holding holding -> holding.shard() == shard;
    };
  }
}
