package dev.forkline.replication.ratis;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.util.AwaitForSignal;
import org.apache.ratis.util.LifeCycle;

/**
 * Wakes the thread that applies entries. Ratis's own signal is lost if nobody waits for it yet, so
 * its applier looks ten times a second.
 *
 * <p>Nobody waits for a follower to apply. So a busy one gathers entries, and applies them together
 * with warm caches.
 */
final class ApplierSignal extends AwaitForSignal {
  private static final long LONGEST_GATHERING_NANOS = SECONDS.toNanos(1);
  private static final int MOST_GATHERED = 16;
  private static final long BUSY_NANOS_PER_ENTRY = LONGEST_GATHERING_NANOS / 2;

  private final Semaphore commits = new Semaphore(1);
  private final DivisionInfo info;
  private final RaftLog log;
  private final EntryCache cache;
  private volatile boolean gathering;
  private long countedAt = System.nanoTime();
  private long countedThrough = Long.MAX_VALUE;

  ApplierSignal(RaftServer.Division division) {
    super(division.getMemberId());
    info = division.getInfo();
    log = division.getRaftLog();
    cache = new EntryCache(log);
  }

  @Override
  public void signal() {
    if (!gathering
        || !follows()
        || log.getLastCommittedIndex() - info.getLastAppliedIndex() >= MOST_GATHERED) {
      commits.release();
    }
  }

  @Override
  public boolean await(long time, TimeUnit unit) throws InterruptedException {
    cache.dropApplied(info.getLastAppliedIndex());
    if (gathering) {
      var _ = commits.tryAcquire(LONGEST_GATHERING_NANOS, NANOSECONDS);
    } else {
      commits.acquire();
    }
    commits.drainPermits();
    judgeLoad();
    return true;
  }

  private void judgeLoad() {
    long nanos = System.nanoTime() - countedAt;
    if (nanos >= LONGEST_GATHERING_NANOS) {
      long committed = Math.max(0, log.getLastCommittedIndex());
      gathering = follows() && committed - countedThrough > nanos / BUSY_NANOS_PER_ENTRY;
      countedAt += nanos;
      countedThrough = committed;
    }
  }

  private boolean follows() {
    return info.isFollower() && info.getLifeCycleState() == LifeCycle.State.RUNNING;
  }
}
