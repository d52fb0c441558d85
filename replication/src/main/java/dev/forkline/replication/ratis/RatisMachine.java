package dev.forkline.replication.ratis;

import dev.forkline.replication.HostConfig.Tuning;
import dev.forkline.replication.disk.GroupDir;
import dev.forkline.replication.disk.Snapshot;
import dev.forkline.replication.recovery.Position;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftGroupMemberId;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.protocol.exceptions.StateMachineException;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.statemachine.impl.FileListSnapshotInfo;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;

/** The state machine that Ratis sees. It passes committed entries on, and takes snapshots. */
final class RatisMachine extends BaseStateMachine {
  /** The answer for a record that was not skipped. */
  static final Message APPLIED = Message.valueOf("applied");

  private final Owner owner;
  private final GroupDir.Opened files;
  private final Tuning tuning;
  private final EntryChunks parts = new EntryChunks();
  private byte[] configuration = {};
  private long configurationTerm;
  private long entriesToSnapshot;
  private long bytesToSnapshot;
  private volatile CompletableFuture<Void> publishing = CompletableFuture.completedFuture(null);
  private volatile long readyTerm = -1;
  private volatile boolean halted;
  private volatile Runnable beforeSync = () -> {};
  private final AtomicLong snapshotFrom = new AtomicLong(Long.MAX_VALUE);

  RatisMachine(Owner owner, GroupDir.Opened files, Tuning tuning) {
    this.owner = owner;
    this.files = files;
    this.tuning = tuning;
    Snapshot snapshot = files.snapshots().latest();
    if (snapshot != null) {
      setLastAppliedTermIndex(Protos.termIndex(snapshot.position()));
      configuration = snapshot.manifest().configuration();
    }
    planSnapshot();
  }

  /** The last term in which this replica led with its whole log applied. */
  long readyTerm() {
    return halted ? -1 : readyTerm;
  }

  /** Takes a snapshot at the first entry from this index on, however soon that is. */
  void snapshotFrom(long index) {
    snapshotFrom.set(index);
  }

  /** The task runs on the thread that writes the log. */
  void beforeEachSync(Runnable task) {
    beforeSync = task;
  }

  /** No further entry reaches the machine. */
  void halt() {
    halted = true;
  }

  /** Ratis holds the lock that guards the term from here until the record is in the log. */
  @Override
  public TransactionContext preAppendTransaction(TransactionContext transaction)
      throws IOException {
    long term = EntryChunks.term(transaction.getClientRequest().getMessage().getContent());
    if (term != division().getInfo().getCurrentTerm()) {
      throw new StateMachineException("term " + term + " is over", false);
    }
    return transaction;
  }

  @Override
  public CompletableFuture<Message> applyTransaction(TransactionContext transaction) {
    LogEntryProto logged = transaction.getLogEntry();
    ByteString record = logged.getStateMachineLogEntry().getLogData();
    if (halted) {
      return CompletableFuture.completedFuture(Message.EMPTY);
    }
    try {
      ByteBuffer entry = parts.add(record);
      if (entry != null) {
        int bytes = entry.remaining();
        promise(); // A leader has counted its own disk.
        owner.apply(logged.getIndex(), entry);
        snapshotIfDue(new Position(logged.getTerm(), logged.getIndex()), bytes);
      }
    } catch (IOException | RuntimeException e) {
      halt();
      owner.failed(e);
      return CompletableFuture.completedFuture(Message.EMPTY);
    }
    updateLastAppliedTermIndex(logged.getTerm(), logged.getIndex());
    return CompletableFuture.completedFuture(APPLIED);
  }

  /** Tells the owner of the term, and of the last entry that is synced. */
  void promise() throws IOException {
    RaftServer.Division division = division();
    RaftLog log = division.getRaftLog();
    TermIndex last = log.getLastEntryTermIndex();
    // A leader sends entries that its disk lacks. If it owed those, nobody might have them.
    TermIndex synced = log.getTermIndex(log.getFlushIndex());
    TermIndex held = synced == null ? last : synced; // The log is being cut, or is empty.
    Snapshot snapshot = files.snapshots().latest();
    Position base = snapshot == null ? Position.EMPTY : snapshot.position();
    owner.promising(
        division.getInfo().getCurrentTerm(), held == null ? base : Protos.position(held));
  }

  private void snapshotIfDue(Position applied, int entryBytes) throws IOException {
    entriesToSnapshot--;
    bytesToSnapshot = Math.min(bytesToSnapshot, owner.maxReplayBytes()) - entryBytes;
    boolean asked = applied.index() >= snapshotFrom.get();
    if ((entriesToSnapshot > 0 && bytesToSnapshot > 0 && !asked) || !publishing.isDone()) {
      return;
    }
    snapshotFrom.updateAndGet(from -> applied.index() >= from ? Long.MAX_VALUE : from);
    planSnapshot();
    owner.snapshot(files.snapshots().begin());
    byte[] members = configuration;
    publishing =
        CompletableFuture.runAsync(
            () -> publish(applied, members), Thread.ofPlatform().name("snapshot")::start);
  }

  /** Shards fill at the same rate, and should not all stop for a snapshot at once. */
  private void planSnapshot() {
    double share = ThreadLocalRandom.current().nextDouble(0.75, 1);
    entriesToSnapshot = (long) (share * (double) tuning.snapshotEveryEntries());
    bytesToSnapshot = (long) (share * (double) tuning.snapshotEveryBytes());
  }

  private void publish(Position position, byte[] members) {
    try {
      files.snapshots().publish(position, members, owner::verify);
      owner.changed();
    } catch (IOException | RuntimeException e) {
      owner.failed(e);
    }
  }

  void awaitSnapshot() {
    publishing.join();
  }

  @Override
  public @Nullable SnapshotInfo getLatestSnapshot() {
    Snapshot snapshot = files.snapshots().latest();
    return snapshot == null
        ? null
        : new FileListSnapshotInfo(List.of(), Protos.termIndex(snapshot.position()));
  }

  @Override
  public void notifyConfigurationChanged(long term, long index, RaftConfigurationProto members) {
    var entry = LogEntryProto.newBuilder().setTerm(term).setIndex(index);
    configuration = entry.setConfigurationEntry(members).build().toByteArray();
    configurationTerm = term;
  }

  /** Ratis opens each term with an entry that names the members, and has just applied it. */
  @Override
  public void notifyLeaderReady() {
    readyTerm = configurationTerm;
    owner.changed();
  }

  @Override
  public void notifyLeaderChanged(RaftGroupMemberId self, RaftPeerId leader) {
    if (leader.equals(self.getPeerId())) {
      owner.checkMayLead();
    }
    owner.changed();
  }

  @Override
  public void notifyNotLeader(Collection<TransactionContext> pending) {
    owner.changed();
  }

  @Override
  public void notifyLogFailed(Throwable cause, @Nullable LogEntryProto entry) {
    owner.failed(cause);
  }

  @Override
  public CompletableFuture<Void> flush(long index) {
    try {
      beforeSync.run();
      files.log().syncSegmentName();
      files.log().stretchSegment(Settings.segmentBytes(tuning));
      return CompletableFuture.completedFuture(null);
    } catch (IOException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  private RaftServer.Division division() throws IOException {
    return getServer().join().getDivision(getGroupId());
  }
}
