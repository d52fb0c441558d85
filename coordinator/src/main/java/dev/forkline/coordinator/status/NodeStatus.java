package dev.forkline.coordinator.status;

import dev.forkline.coordinator.health.HealthMonitor;
import dev.forkline.core.codec.Formats;
import dev.forkline.core.codec.Since;
import dev.forkline.core.state.WorkerId;
import dev.forkline.replication.GroupStatus;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One coordinator's account of itself.
 *
 * @param waitingFor why it is not ready, in words for an operator; null if it is
 * @param refusing why it refuses new workflows; null if it takes them
 * @param clockSkewMillis its wall clock less the cluster's clock
 * @param loopLagMillis how long an event waits for a leader's thread
 * @param health null until the cluster has the format for it
 * @param dataBytes the size of its data directory, if that is known
 * @param api the host and port of its API and console
 */
public record NodeStatus(
    String id,
    @Nullable String waitingFor,
    @Nullable String refusing,
    long uptimeMillis,
    long clockSkewMillis,
    long loopLagMillis,
    long heapUsedBytes,
    long heapMaxBytes,
    long diskFreeBytes,
    long diskTotalBytes,
    long metadataVersion,
    @Nullable GroupStatus metadata,
    List<Replica> replicas,
    List<Worker> workers,
    @Since(Formats.SECOND) HealthMonitor.@Nullable Finding health,
    @Since(Formats.THIRD) @Nullable Long dataBytes,
    @Since(Formats.SIXTH) @Nullable String api) {

  /**
   * A replica of a shard.
   *
   * @param work null unless it leads
   * @param failure why its leader gave up, if one did on this node in the last minute
   */
  public record Replica(
      GroupStatus log, long storeBytes, @Nullable Work work, @Nullable String failure) {}

  /** What a leader has in hand, and how many batches and bytes it has appended in its term. */
  public record Work(
      int workflows,
      int calls,
      int openAttempts,
      int writes,
      int openKeys,
      int watchers,
      long batches,
      long batchBytes,
      @Since(Formats.FOURTH) @Nullable Integer busyPercent) {}

  /** A worker that is up, with the calls that it last reported open. */
  public record Worker(
      WorkerId id,
      int openCalls,
      boolean draining,
      @Since(Formats.SIXTH) @Nullable String region) {}
}
