package dev.forkline.replication.ratis;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.forkline.replication.CorruptSnapshotException;
import dev.forkline.replication.wire.Message;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeoutException;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;

/** Hands a leader's requests to Ratis one at a time, and acknowledges only what is synced. */
final class Intake {
  private final RaftServer.Division division;
  private final Owner owner;
  private volatile Future<?> writing = CompletableFuture.completedFuture(null);
  private volatile long writingSinceNanos;
  private volatile boolean passingEntries;
  private volatile long leaderCommit = Long.MAX_VALUE;

  Intake(RaftServer.Division division, Owner owner) {
    this.division = division;
    this.owner = owner;
  }

  /** The commit index that a leader last told us; the largest long if none has yet. */
  long leaderCommit() {
    return leaderCommit;
  }

  /** Or a replica that takes no request would believe that it lacks nothing. */
  synchronized void hearOfCommit(long index) {
    leaderCommit = Math.max(leaderCommit, index);
  }

  /** Whether Ratis may have accepted entries that are not in its log yet. */
  boolean isPassingEntries() {
    return passingEntries;
  }

  long writingMillis() {
    return writing.isDone() ? 0 : NANOSECONDS.toMillis(System.nanoTime() - writingSinceNanos);
  }

  /** A slow disk gets a quick "busy", so that the leader does not take us for dead. */
  synchronized Message.Reply append(AppendEntriesRequestProto request) throws IOException {
    long term = division.getInfo().getCurrentTerm();
    if (request.getLeaderTerm() < term) {
      return new Message.Outdated(term);
    }
    if (!finishes(writing)) {
      return new Message.Busy();
    }
    checkAgreesWithCommitted(request);
    writingSinceNanos = System.nanoTime();
    long end = request.getEntriesCount() - 1L;
    end += request.hasPreviousLog() ? request.getPreviousLog().getIndex() + 1 : 0;
    AppendEntriesRequestProto news = withoutKnownEntries(request, end);
    // Until it is in the leader's term, this replica may lead, and log entries that must be cut.
    boolean mayLead = term < news.getLeaderTerm();
    if (news.getEntriesCount() > 0 && (mayLead || overwrites(news)) && !cutBefore(news)) {
      return new Message.Busy();
    }
    CompletableFuture<AppendEntriesReplyProto> result;
    passingEntries = news.getEntriesCount() > 0;
    try {
      result = division.getRaftServer().appendEntriesAsync(news);
    } finally {
      passingEntries = false;
    }
    writing = result.thenAccept(reply -> checkTookTheMembersOf(news, reply));
    if (!finishes(writing)) {
      return new Message.Busy();
    }
    // Ratis appends outside its lock, so a vote may have been given on the log without these.
    synchronized (division) {
      term = division.getInfo().getCurrentTerm();
    }
    if (request.getLeaderTerm() < term) {
      return new Message.Outdated(term);
    }
    AppendEntriesReplyProto reply = result.join();
    return switch (reply.getResult()) {
      case SUCCESS -> {
        leaderCommit = request.getLeaderCommit();
        // Entries from our own time as leader can be in the log and not yet on the disk.
        yield new Message.Appended(Math.min(end, division.getRaftLog().getFlushIndex()));
      }
      case INCONSISTENCY -> new Message.Mismatch(reply.getNextIndex());
      case NOT_LEADER, UNRECOGNIZED -> new Message.Outdated(reply.getTerm());
    };
  }

  private boolean overwrites(AppendEntriesRequestProto news) {
    return news.getEntries(0).getIndex() < division.getRaftLog().getNextIndex();
  }

  /**
   * Ratis takes up the members that a request names, and then, if it has to cut its log, forgets
   * all that are named from there on, the new ones too. So the log is cut first, by itself.
   *
   * @return false if the disk is busy. Where nothing is cut, Ratis will refuse the request.
   */
  private boolean cutBefore(AppendEntriesRequestProto news) throws IOException {
    long from = news.getEntries(0).getIndex();
    var heartbeat =
        news.toBuilder()
            .clearEntries()
            .setInitializing(true)
            .setLeaderCommit(Math.min(news.getLeaderCommit(), from - 1));
    var heard = division.getRaftServer().appendEntriesAsync(heartbeat.build());
    writing = heard;
    if (!finishes(heard)) {
      return false;
    }
    RaftLog log = division.getRaftLog();
    synchronized (division) { // Ratis changes its term and its role under this lock.
      if (heard.join().getResult() == AppendEntriesReplyProto.AppendResult.SUCCESS
          && division.getInfo().getCurrentTerm() == news.getLeaderTerm()
          && overwrites(news)
          && from > log.getLastCommittedIndex()) {
        writing = cut(log, from);
      }
    }
    return finishes(writing);
  }

  private Future<?> cut(RaftLog log, long from) {
    try {
      for (long index = from; index < log.getNextIndex(); index++) {
        RatisInternals.forget(division, log.get(index));
      }
      return log.truncate(from);
    } catch (IOException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  /** A replica that counted by other members than its log's could lead beside the real leader. */
  private void checkTookTheMembersOf(
      AppendEntriesRequestProto news, AppendEntriesReplyProto reply) {
    if (reply.getResult() != AppendEntriesReplyProto.AppendResult.SUCCESS) {
      return;
    }
    long taken = division.getRaftConf().getLogEntryIndex();
    for (LogEntryProto entry : news.getEntriesList()) {
      if (entry.hasConfigurationEntry() && entry.getIndex() > taken) {
        var e = new IOException("Ratis has forgotten the members of entry " + entry.getIndex());
        owner.failed(e); // The request may have been answered as busy already.
        throw new CompletionException(e);
      }
    }
  }

  /**
   * Given entries that it has already, Ratis forgets any change of members after them. And given a
   * request that starts the log, it would commit one entry past the request's end.
   */
  private AppendEntriesRequestProto withoutKnownEntries(
      AppendEntriesRequestProto request, long end) {
    List<LogEntryProto> entries = request.getEntriesList();
    int known = 0;
    while (known < entries.size()
        && division.getRaftLog().contains(TermIndex.valueOf(entries.get(known)))) {
      known++;
    }
    var rest = request.toBuilder().setLeaderCommit(Math.min(request.getLeaderCommit(), end));
    rest.setInitializing(!admits(request));
    if (known > 0) {
      rest.setPreviousLog(TermIndex.valueOf(entries.get(known - 1)).toProto());
      rest.clearEntries().addAllEntries(entries.subList(known, entries.size()));
    }
    return rest.build();
  }

  /**
   * Whether the log names this replica as a member once it has this request. Only then may Ratis
   * start its election timer, for it shuts down if that runs out while the replica is no member.
   */
  private boolean admits(AppendEntriesRequestProto request) {
    if (division.getRaftConf().getPeer(division.getId()) != null) {
      return true;
    }
    return request.hasPreviousLog()
        && division.getRaftLog().contains(TermIndex.valueOf(request.getPreviousLog()))
        && request.getEntriesList().stream()
            .flatMap(entry -> entry.getConfigurationEntry().getPeersList().stream())
            .anyMatch(peer -> peer.getId().equals(division.getId().toByteString()));
  }

  /** Fails only on a replica that was written off by a forced resume, and has come back. */
  private void checkAgreesWithCommitted(AppendEntriesRequestProto request) throws IOException {
    TermIndex ours = division.getStateMachine().getLastAppliedTermIndex();
    boolean conflict =
        request.hasPreviousLog() && conflicts(TermIndex.valueOf(request.getPreviousLog()), ours);
    for (LogEntryProto entry : request.getEntriesList()) {
      conflict |= conflicts(TermIndex.valueOf(entry), ours);
    }
    if (conflict) {
      var e = new CorruptSnapshotException("it has applied entries that its group gave up", null);
      owner.failed(e);
      throw e;
    }
  }

  private static boolean conflicts(TermIndex theirs, TermIndex applied) {
    return theirs.getIndex() == applied.getIndex()
        ? theirs.getTerm() != applied.getTerm()
        : theirs.getIndex() < applied.getIndex() && theirs.getTerm() > applied.getTerm();
  }

  private boolean finishes(Future<?> work) throws IOException {
    try {
      work.get(division.properties().minRpcTimeoutMs() / 3, MILLISECONDS);
      return true;
    } catch (TimeoutException slow) {
      return false;
    } catch (ExecutionException e) {
      owner.failed(e);
      throw new IOException("cannot write the log", e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    }
  }
}
