package dev.forkline.replication.ratis;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.forkline.replication.CorruptSnapshotException;
import dev.forkline.replication.disk.ReplicaSnapshots;
import dev.forkline.replication.disk.Snapshot;
import dev.forkline.replication.disk.SnapshotManifest;
import dev.forkline.replication.wire.Message;
import java.io.IOException;
import java.util.Comparator;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppenderBase;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLogIOException;
import org.apache.ratis.util.ProtoUtils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps one follower up to date for one term, a request at a time. Unlike Ratis's own senders, it
 * forgets what a follower acknowledged when that follower's log may have gone backwards.
 */
final class Sender extends LogAppenderBase {
  private static final Logger LOGGER = LoggerFactory.getLogger(Sender.class);

  private final Owner owner;
  private final ReplicaSnapshots snapshots;
  private final LogRetention backlog;
  private final LongSupplier heldByTheStaying;
  private final long term;
  private final long heartbeatNanos;
  private final RaftRpcRequestProto header;
  private final AppendSize size;
  private volatile boolean awaitingParts;
  private volatile @Nullable Thread thread;
  private volatile boolean answering;
  private volatile boolean lost;
  private volatile long held;
  private volatile boolean reportsAll;
  private volatile @Nullable RaftConfiguration memberOf;
  private boolean complained;
  private @Nullable Snapshot pinned;

  Sender(
      RaftServer.Division server,
      LeaderState leader,
      FollowerInfo follower,
      Owner owner,
      ReplicaSnapshots snapshots,
      LogRetention backlog,
      LongSupplier heldByTheStaying) {
    super(server, leader, follower);
    this.owner = owner;
    this.snapshots = snapshots;
    this.backlog = backlog;
    this.heldByTheStaying = heldByTheStaying;
    held = backlog.heldByAll();
    term = server.getInfo().getCurrentTerm();
    heartbeatNanos = MILLISECONDS.toNanos(server.properties().minRpcTimeoutMs()) / 3;
    size = new AppendSize(2 * heartbeatNanos, Runtime.getRuntime().maxMemory());
    header =
        RaftRpcRequestProto.newBuilder()
            .setRequestorId(server.getId().toByteString())
            .setReplyId(follower.getId().toByteString())
            .setRaftGroupId(ProtoUtils.toRaftGroupIdProtoBuilder(server.getMemberId().getGroupId()))
            .build();
    // Ratis would start a newcomer at 0. Its first answer tells us better.
    if (leader.isFollowerBootstrapping(follower)) {
      follower.setNextIndex(server.getRaftLog().getNextIndex());
    }
    if (server.getRaftConf().getPeer(follower.getId()) != null) {
      follower.setAttemptedToInstallSnapshot();
    }
  }

  boolean isJoining() {
    return getLeaderState().isFollowerBootstrapping(getFollower());
  }

  @SuppressWarnings("ReferenceEquality") // It is asked several times a round.
  boolean isLeaving() {
    RaftConfiguration members = getServer().getRaftConf();
    if (members == memberOf) {
      return false;
    }
    boolean stays = Rosters.isCurrent(members, getFollowerId());
    memberOf = stays ? members : null;
    return !stays && !isJoining();
  }

  /** A hand-over waits for the report that its successor has the whole log. */
  void reportEveryAnswer() {
    reportsAll = true;
  }

  boolean hasCaughtUp() {
    long synced = getFollower().getMatchIndex();
    return answering
        && synced + Settings.CATCH_UP_GAP > getRaftLog().getLastCommittedIndex()
        && synced >= getServer().getRaftConf().getLogEntryIndex();
  }

  /** Ratis logs no newcomer's admission without this mark, which has no other use here. */
  void admit() {
    getFollower().setAttemptedToInstallSnapshot();
    getLeaderState().onFollowerSuccessAppendEntries(getFollower());
  }

  boolean answering() {
    return answering;
  }

  /** Whether its last request has failed. Until its first has ended, it is not answering either. */
  boolean isLost() {
    return lost;
  }

  /** How far the follower's log probably goes. Until it answers, the last leader's word stands. */
  long held() {
    return held;
  }

  /** It travels as the call's id, which Ratis only echoes. An older leader sends 0. */
  static long heldByAll(AppendEntriesRequestProto request) {
    return request.getServerRequest().getCallId();
  }

  long lag() {
    return getRaftLog().getNextIndex() - 1 - getFollower().getMatchIndex();
  }

  @Override
  public void run() {
    thread = Thread.currentThread();
    try {
      while (isRunning()) {
        long due = System.nanoTime() + heartbeatNanos;
        long before = held;
        boolean onward = exchange();
        // One commit often brings the next, which would wait for a slow heartbeat's answer.
        if (held != before && due - System.nanoTime() < heartbeatNanos / 2) {
          due = System.nanoTime() + heartbeatNanos / 2;
        }
        while (isRunning() && !(onward && hasAppendEntries()) && due - System.nanoTime() > 0) {
          LockSupport.parkNanos(due - System.nanoTime());
        }
      }
    } catch (IOException | RuntimeException e) {
      if (isRunning()) { // Otherwise it is the interrupt that stopped us.
        owner.failed(e);
      }
    } finally {
      unpin();
    }
    if (isLeaving()) {
      Thread.ofPlatform()
          .daemon()
          .name("has-left")
          .start(this::tellItHasLeft); // Ratis interrupts this one.
    }
  }

  /**
   * The change can commit before its entry may go to this member, which would then call for votes.
   */
  private void tellItHasLeft() {
    try {
      getFollower().setNextIndex(held + 1);
      var request = nextRequest();
      if (request != null
          && getServer().getInfo().isLeader()
          && getServer().getInfo().getCurrentTerm() == term) {
        owner.call(Protos.member(getFollower().getPeer()), new Message.Append(request));
      }
    } catch (IOException | RuntimeException e) {
      LOGGER.debug("{} is not told that it has left", getFollower().getName(), e);
    }
  }

  /** Returns whether to go on without waiting for the next heartbeat. Throws for our own faults. */
  private boolean exchange() throws IOException {
    try {
      var request = nextRequest();
      if (request == null && !answering) {
        return lostTouch(); // A snapshot that was pinned for the dead would outstay its successor.
      }
      if (request == null) {
        return sendSnapshot();
      }
      long sentAt = System.nanoTime();
      Message.Reply reply = call(new Message.Append(request));
      size.answered(request.getSerializedSize(), System.nanoTime() - sentAt);
      return onReply(request, reply);
    } catch (RaftLogIOException | CorruptSnapshotException ours) {
      throw ours;
    } catch (IOException e) {
      // A newcomer is still opening its files. If it never answers, the change of members fails.
      if (!complained && isRunning() && !isJoining()) {
        LOGGER.warn("{} gets no answer: {}", getFollower().getName(), e.getMessage());
        complained = true;
      }
      return lostTouch();
    }
  }

  private boolean onReply(AppendEntriesRequestProto request, Message.Reply reply)
      throws IOException {
    FollowerInfo follower = getFollower();
    switch (reply) {
      case Message.Appended(long synced) -> {
        follower.setNextIndex(follower.getNextIndex() + request.getEntriesCount());
        held = synced;
        if (pinned != null && synced >= request.getLeaderCommit()) {
          unpin();
        }
        heard();
        boolean rose = follower.updateMatchIndex(synced);
        // Each report wakes a thread, and the slower follower's commits nothing.
        if ((rose && (reportsAll || synced > getRaftLog().getLastCommittedIndex()))
            || isJoining()) {
          getLeaderState().onFollowerSuccessAppendEntries(follower);
        }
        return true;
      }
      case Message.Mismatch(long next) -> {
        held = Math.min(held, next - 1);
        if (next <= follower.getMatchIndex()) {
          voidAcknowledgements();
        }
        follower.setNextIndex(Math.min(next, getRaftLog().getNextIndex()));
        heard();
        return true;
      }
      case Message.Busy _ -> {
        heard();
        return false;
      }
      case Message.Outdated(long laterTerm) -> {
        if (laterTerm > term) { // Ratis would ignore a newcomer's, and never get it to follow.
          RatisInternals.stepDown(getLeaderState(), laterTerm);
        }
      }
      default -> voidAcknowledgements();
    }
    return lostTouch();
  }

  private void heard() {
    getFollower().updateLastRpcResponseTime();
    answering = true;
    lost = false;
    complained = false;
  }

  private boolean lostTouch() {
    answering = false;
    lost = true;
    size.failed();
    unpin();
    getFollower().setNextIndex(getRaftLog().getNextIndex()); // Read no entries for the dead.
    return false;
  }

  private void voidAcknowledgements() {
    long next = getFollower().getNextIndex();
    getFollower().setSnapshotIndex(-1); // The only call that lowers the match index.
    getFollower().setNextIndex(next);
  }

  /** Null if the log no longer reaches back to what the follower needs. */
  private @Nullable AppendEntriesRequestProto nextRequest() throws RaftLogIOException {
    long next = getFollower().getNextIndex();
    var request =
        AppendEntriesRequestProto.newBuilder()
            .setServerRequest(header.toBuilder().setCallId(Math.max(0, backlog.heldByAll())))
            .setLeaderTerm(term)
            .setLeaderCommit(getRaftLog().getLastCommittedIndex())
            .setInitializing(getServer().getRaftConf().getPeer(getFollowerId()) == null);
    TermIndex previous = getPrevious(next);
    if (previous != null) {
      request.setPreviousLog(previous.toProto());
    } else if (next > 0) {
      return null;
    }
    long counted = getServer().getRaftConf().getLogEntryIndex();
    long end = end();
    for (long bytes = 0; next < end && bytes < size.bytes(); next++) {
      LogEntryProto entry = read(next);
      if (entry == null) {
        return null;
      }
      // Ratis logs the entry a moment before it counts by it. Earlier ones may predate this member.
      if (next > counted
          && omitsFollower(entry)
          && !isJoining()
          && next > heldByTheStaying.getAsLong()) {
        break;
      }
      request.addEntries(entry);
      bytes += entry.getSerializedSize();
    }
    return request.build();
  }

  /**
   * A member that leaves cannot stand, so it must never have the most complete log. What it is not
   * sent could not commit yet anyway.
   */
  private long end() {
    long end = getRaftLog().getNextIndex();
    return isLeaving() ? Math.min(end, heldByTheStaying.getAsLong() + 1) : end;
  }

  private boolean omitsFollower(LogEntryProto entry) {
    return entry.hasConfigurationEntry()
        && entry.getConfigurationEntry().getPeersList().stream()
            .noneMatch(peer -> peer.getId().equals(getFollowerId().toByteString()));
  }

  @Override
  public boolean hasAppendEntries() {
    return getFollower().getNextIndex() < end();
  }

  /** Null if the entry has been purged, perhaps while it was being read. */
  private @Nullable LogEntryProto read(long index) throws RaftLogIOException {
    try {
      return getRaftLog().get(index);
    } catch (RaftLogIOException | IllegalStateException e) {
      if (getRaftLog().getTermIndex(index) == null) {
        return null;
      }
      throw e;
    }
  }

  /** Returns false if the follower cannot take it yet. */
  private boolean sendSnapshot() throws IOException {
    unpin();
    Snapshot snapshot = snapshots.pin();
    if (snapshot == null) {
      throw new IOException("there is no snapshot to send");
    }
    pinned = snapshot;
    long transfer = ThreadLocalRandom.current().nextLong();
    var offer =
        new Message.Offer(term, transfer, snapshot.position(), snapshot.manifest().totalBytes());
    if (owner.speaksSecondFormat() && !accepts(offer)) {
      unpin();
      return false;
    }
    LOGGER.info("{} sends snapshot {}", getFollower().getName(), snapshot.position().index());
    for (SnapshotManifest.Item file : snapshot.manifest().files()) {
      snapshot.read(
          file, (offset, data) -> deliver(new Message.Chunk(transfer, file.name(), offset, data)));
    }
    deliver(new Message.Install(term, transfer, snapshot.manifest()));
    getFollower().setNextIndex(snapshot.position().index() + 1);
    return true;
  }

  private boolean accepts(Message.Offer offer) throws IOException {
    Message.Reply reply = call(offer);
    if (!(reply instanceof Message.Done || reply instanceof Message.Busy)) {
      throw new IOException("it has restarted, or knows a later term");
    }
    heard();
    return reply instanceof Message.Done;
  }

  private void deliver(Message.Request piece) throws IOException {
    if (!(call(piece) instanceof Message.Done)) {
      throw new IOException("it has restarted, or has no room for the snapshot");
    }
    heard();
  }

  private Message.Reply call(Message.Request request) throws IOException {
    // The request was read from a log that a later leader may have rewritten meanwhile.
    if (!isRunning() || getServer().getInfo().getCurrentTerm() != term) {
      throw new IOException("term " + term + " is over");
    }
    // A slow follower must not fill this disk with an old snapshot and all the log since.
    if (pinned != null && !pinned.equals(snapshots.latest()) && owner.isRoomScarce()) {
      throw new IOException("it catches up too slowly for the room that is left here");
    }
    return owner.call(Protos.member(getFollower().getPeer()), request);
  }

  private void unpin() {
    if (pinned != null) {
      snapshots.release(pinned);
      pinned = null;
    }
  }

  /** An entry's first part, sent alone, would hold up the rest for a round trip. */
  void awaitParts() {
    awaitingParts = true;
  }

  void sendParts() {
    awaitingParts = false;
    notifyLogAppender();
  }

  /** Ratis calls this at each commit too, when there is nothing to send. */
  @Override
  public void notifyLogAppender() {
    if (answering && !awaitingParts && hasAppendEntries()) {
      LockSupport.unpark(thread);
    }
  }

  /** Call ids serve Ratis's own reads only, which we do not use. */
  @Override
  public long getCallId() {
    return 0;
  }

  @Override
  public Comparator<Long> getCallIdComparator() {
    return Comparator.naturalOrder();
  }
}
