package dev.forkline.replication.ratis;

import static dev.forkline.replication.ratis.Reflection.call;
import static dev.forkline.replication.ratis.Reflection.field;
import static dev.forkline.replication.ratis.Reflection.get;
import static dev.forkline.replication.ratis.Reflection.method;
import static dev.forkline.replication.ratis.Reflection.set;

import java.io.File;
import java.io.IOException;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.ratis.metrics.Timekeeper;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftPeerRole;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.DivisionProperties;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.raftlog.RaftLogBase;
import org.apache.ratis.server.raftlog.segmented.LogSegment;
import org.apache.ratis.server.storage.ForklineStorage;
import org.apache.ratis.server.storage.RaftStorageMetadataFile;
import org.apache.ratis.util.AwaitToRun;
import org.apache.ratis.util.LifeCycle;
import org.apache.ratis.util.MemoizedCheckedSupplier;
import org.apache.ratis.util.MemoizedSupplier;
import org.jspecify.annotations.Nullable;

/** All that we do to the private parts of Ratis 3.3.0. Each has a story test that needs it. */
final class RatisInternals {
  private RatisInternals() {}

  static void useTimeouts(RaftServer.Division division, DivisionProperties timeouts) {
    set(division, "divisionProperties", timeouts);
  }

  /** Call this before the division starts. */
  static void useStorage(RaftServer.Division division, File dir, RaftStorageMetadataFile vote) {
    set(
        get(division, "state"),
        "raftStorage",
        MemoizedCheckedSupplier.valueOf(() -> ForklineStorage.open(dir, vote)));
  }

  /** Until its first election is over, Ratis uses other time-outs, which are fixed. */
  static void skipFirstTimeouts(RaftServer.Division division) {
    try {
      ((AtomicBoolean) field(division, "firstElectionSinceStartup").get(division)).set(false);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("Ratis has changed: see how it times a first election", e);
    }
  }

  /** Starts the election timer of a replica that Ratis has left waiting for a leader. */
  static void startAsFollower(RaftServer.Division division) throws IOException {
    call(division, "startAsPeer", RaftPeerRole.FOLLOWER);
  }

  /**
   * Ends any lead or candidacy, and starts the election timer again. Nothing is saved. This and all
   * below need the division's lock.
   */
  static void becomeFollower(RaftServer.Division division, long term) throws IOException {
    call(division, "changeToFollower", term, true, false, "Forkline", new AtomicBoolean());
  }

  static @Nullable RaftPeerId votedFor(RaftServer.Division division) throws IOException {
    return (RaftPeerId) call(get(division, "state"), "getVotedFor");
  }

  static void grantVote(RaftServer.Division division, RaftPeerId candidate) throws IOException {
    call(get(division, "state"), "grantVote", candidate);
  }

  static void saveTermAndVote(RaftServer.Division division) throws IOException {
    call(get(division, "state"), "persistMetadata");
  }

  /**
   * Runs the task first on each election's own thread, where Ratis starts that election's timer.
   */
  static void beforeEachElection(RaftServer.Division division, Runnable task) {
    Timekeeper timer =
        () -> {
          task.run();
          return () -> 0;
        };
    set(get(division, "leaderElectionMetrics"), "electionTime", timer);
  }

  static @Nullable Object electionOfThisThread(RaftServer.Division division) {
    Object election = ofRole(division, "leaderElection");
    return election != null && get(election, "daemon").equals(Thread.currentThread())
        ? election
        : null;
  }

  /** What an election sees of its division. */
  static Object adapterOf(Object election) {
    return get(election, "server");
  }

  static void setAdapter(Object election, Object adapter) {
    set(election, "server", adapter);
  }

  static boolean isRunning(Object election) throws IOException {
    return (boolean) call(election, "shouldRun");
  }

  /** Whether a candidate's thread has ended, or never began. */
  static boolean hasNoElection(RaftServer.Division division) {
    Object election = ofRole(division, "leaderElection");
    return election == null
        || ((LifeCycle) get(election, "lifeCycle")).getCurrentState().isClosingOrClosed();
  }

  /** The term in which a candidate was told to stand; the largest long if it stood by itself. */
  static long forcedTerm(RaftServer.Division division) {
    Object election = ofRole(division, "leaderElection");
    return election != null && (boolean) get(election, "skipPreVote")
        ? (long) get(get(election, "round0"), "term")
        : Long.MAX_VALUE;
  }

  /** Fails a change of members whose newcomer is still catching up, if there is one. */
  static void giveUpNewcomer(RaftServer.Division division) throws IOException {
    LeaderState leader = leaderState(division);
    if (leader != null && (boolean) call(leader, "inStagingState")) {
      Object staging = get(leader, "stagingState");
      Object noProgress = method(staging, "fail", 1).getParameterTypes()[0].getEnumConstants()[0];
      call(staging, "fail", noProgress);
    }
  }

  /** Has Ratis count by the members that this entry names, though it is in no log yet. */
  static void assumeMembers(RaftServer.Division division, LogEntryProto entry) throws IOException {
    call(get(division, "state"), "updateConfiguration", List.of(entry));
  }

  /** Stops a leader's senders to those that are no members. No change may be open. */
  static void dropOtherSenders(RaftServer.Division division) throws IOException {
    LeaderState leader = leaderState(division);
    if (leader != null && !(boolean) call(leader, "inStagingState")) {
      call(leader, "updateSenders", division.getRaftConf());
    }
  }

  /** Has a leader step down if it has not heard a majority in time. Ratis looks once a time-out. */
  static void checkMajority(RaftServer.Division division) throws IOException {
    LeaderState leader = leaderState(division);
    if (leader != null) {
      call(leader, "checkLeadership");
    }
  }

  /** Ratis keeps a hand-over that failed at once as pending, and refuses the next (RATIS-2834). */
  static void dropFailedHandOver(RaftServer.Division division) {
    Object transfers = get(division, "transferLeadership");
    @SuppressWarnings("unchecked") // It is only given null.
    var pending = (AtomicReference<@Nullable Object>) get(transfers, "pending");
    Object last = pending.get();
    if (last != null && ((Future<?>) get(last, "replyFuture")).isDone()) {
      pending.compareAndSet(last, null);
    }
  }

  static @Nullable LeaderState leaderState(RaftServer.Division division) {
    return (LeaderState) ofRole(division, "leaderState");
  }

  /** Has a leader step down to a later term. It needs no lock. */
  static void stepDown(LeaderState leader, long term) throws IOException {
    call(leader, "submitStepDownEvent", term, LeaderState.StepDownReason.HIGHER_TERM);
  }

  /**
   * Closes the open segment, as Ratis does when it installs a snapshot. Returns false, and does
   * nothing, while an entry is on its way to the disk.
   */
  static boolean closeSegment(RaftLog log) throws IOException {
    try (var _ = ((RaftLogBase) log).writeLock()) {
      if (log.getFlushIndex() < log.getNextIndex() - 1) {
        return false;
      }
      Object cache = field(log, "cache").get(log);
      if (call(cache, "getOpenSegment") instanceof LogSegment open
          && (int) call(open, "numOfEntries") > 0) {
        call(field(log, "fileLogWorker").get(log), "closeLogSegment", open);
        call(cache, "rollOpenSegment", false);
      }
      return true;
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("Ratis has changed: see how it closes a segment", e);
    }
  }

  /**
   * Closes the open segment and begins the next, as Ratis does before a new term's first entry.
   * Returns the index that the next begins at, or nothing if the open one will do for that term.
   */
  static OptionalLong rollSegment(RaftLog log, long term) throws IOException {
    try (var _ = ((RaftLogBase) log).writeLock()) {
      Object cache = get(log, "cache");
      if (!((RaftLogBase) log).isOpened()
          || !(call(cache, "getOpenSegment") instanceof LogSegment open)
          || !(call(open, "getLastTermIndex") instanceof TermIndex last)
          || last.getTerm() >= term) {
        return OptionalLong.empty();
      }
      call(cache, "rollOpenSegment", true);
      call(get(log, "fileLogWorker"), "rollLogSegment", open);
      ((AwaitToRun) get(log, "cacheEviction")).signal();
      return OptionalLong.of(last.getIndex() + 1);
    }
  }

  /**
   * Has the applier end after the entry that it is at. Ratis would wait for it to apply all that is
   * committed, and for ever if it throws meanwhile. It needs no lock.
   */
  static void stopApplying(RaftServer.Division division) throws IOException {
    var applier = (MemoizedSupplier<?>) get(get(division, "state"), "stateMachineUpdater");
    if (applier.isInitialized()) {
      @SuppressWarnings("unchecked")
      var stopIndex = (AtomicReference<Long>) get(applier.get(), "stopIndex");
      stopIndex.set(RaftLog.INVALID_LOG_INDEX);
      call(applier.get(), "notifyUpdater");
    }
  }

  /** Tells the rest of Ratis that an entry is about to be cut from its log. */
  static void forget(RaftServer.Division division, LogEntryProto entry) throws IOException {
    call(division, "notifyTruncatedLogEntry", entry);
  }

  private static @Nullable Object ofRole(RaftServer.Division division, String name) {
    return ((AtomicReference<?>) get(get(division, "role"), name)).get();
  }
}
