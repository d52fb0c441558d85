package dev.forkline.coordinator.backup;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.forkline.coordinator.bucket.Cleaner;
import dev.forkline.coordinator.clock.ClusterClock;
import dev.forkline.coordinator.metadata.BackupSchedule;
import dev.forkline.coordinator.metadata.BucketBackups;
import dev.forkline.coordinator.metadata.Metadata;
import dev.forkline.coordinator.metadata.MetadataCopy;
import dev.forkline.coordinator.metadata.Proposal;
import dev.forkline.coordinator.peers.Peers;
import dev.forkline.coordinator.peers.UnavailableException;
import dev.forkline.coordinator.placement.Topology;
import dev.forkline.coordinator.process.Threads;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Objects;
import java.util.concurrent.ScheduledExecutorService;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** While this node leads the metadata group, starts each backup to a bucket when it is due. */
public final class BackupTimer implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(BackupTimer.class);
  private static final long CHECK_MILLIS = 250;
  private static final long FIRST_RETRY_MILLIS = 2_000;
  private static final long LONGEST_RETRY_MILLIS = 120_000;
  private static final int FAILURE_CHARS = 1_000;

  private record Retry(BackupSchedule schedule, long afterMillis, long at) {}

  private final BucketRound.Node node;
  private final ScheduledExecutorService thread = Threads.pool("backup-timer", 1);
  private final Cleaner cleaner = new Cleaner();
  private @Nullable Retry retry;

  public BackupTimer(
      Peers peers, MetadataCopy metadata, ClusterClock clock, String token, Path scratch) {
    node = new BucketRound.Node(peers, metadata, clock, token, scratch);
    thread.scheduleWithFixedDelay(this::check, CHECK_MILLIS, CHECK_MILLIS, MILLISECONDS);
  }

  /** It waits for no bucket. */
  @Override
  public void close() {
    thread.shutdown();
  }

  private void check() {
    Metadata copy = node.metadata().get();
    BucketBackups standing = copy != null && isLeading() ? copy.backups() : null;
    BackupSchedule schedule = standing == null ? null : standing.schedule();
    if (standing == null || schedule == null || !isDue(standing, schedule)) {
      return;
    }
    var round = new BucketRound(node, standing, this::isLeading);
    String failure = failureOf(round);
    retry = failure == null ? null : nextRetry(schedule);
    BucketBackups ended = round.standing();
    if (round.isWanted() && !Objects.equals(failure, ended.failure())) {
      node.metadata().propose(new Proposal.AdvanceBackups(ended, ended.failing(failure)));
    }
  }

  private @Nullable String failureOf(BucketRound round) {
    try {
      round.run(cleaner);
      return null;
    } catch (IOException | RuntimeException e) {
      String why = UnavailableException.reason(e);
      if (round.isWanted()) {
        LOG.warn("A backup to the bucket failed, and will be tried again. {}", why);
      }
      return why.substring(0, Math.min(why.length(), FAILURE_CHARS));
    }
  }

  private boolean isDue(BucketBackups standing, BackupSchedule schedule) {
    if (!node.metadata().isCurrent() || !node.clock().isAgreed()) {
      return false;
    }
    if (retry != null
        && retry.schedule().equals(schedule)
        && ClusterClock.monotonicMillis() < retry.at()) {
      return false;
    }
    // After a restart of all nodes, the cluster's time may be behind the last backup's.
    long ageMillis = Math.abs(node.clock().now() - standing.unsavedSince());
    return standing.last() == null || ageMillis >= schedule.everyMillis();
  }

  private Retry nextRetry(BackupSchedule schedule) {
    long wanted =
        retry != null && retry.schedule().equals(schedule)
            ? 2 * retry.afterMillis()
            : FIRST_RETRY_MILLIS;
    long after = Math.min(wanted, Math.min(schedule.everyMillis(), LONGEST_RETRY_MILLIS));
    return new Retry(schedule, after, ClusterClock.monotonicMillis() + after);
  }

  private boolean isLeading() {
    return node.peers().self().equals(node.peers().leader(Topology.METADATA))
        && !thread.isShutdown();
  }
}
