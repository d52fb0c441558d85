package dev.forkline.replication.wire;

import dev.forkline.replication.Member;
import dev.forkline.replication.disk.SnapshotManifest;
import dev.forkline.replication.recovery.Farewell;
import dev.forkline.replication.recovery.MarkStamp;
import dev.forkline.replication.recovery.Position;
import dev.forkline.replication.recovery.Standing;
import dev.forkline.replication.recovery.Trust;
import java.util.List;
import java.util.Map;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;

/** All that the replicas of a group say to each other. */
public sealed interface Message {

  sealed interface Request extends Message {}

  /** Entries, or a heartbeat. */
  record Append(AppendEntriesRequestProto raft) implements Request {}

  record Vote(RequestVoteRequestProto raft) implements Request {}

  /** From a leader that is handing over: campaign now. */
  record TakeOver(StartLeaderElectionRequestProto raft) implements Request {}

  /**
   * Asks for a replica's standing, and tells it of the asker's group.
   *
   * @param invite the asker leads, and wants a replica here even if its roster has none yet
   */
  record Probe(Standing asker, boolean invite) implements Request {}

  /** The operator's order to go on without the silent replicas. */
  record Resume(long incarnation, Trust.Bound bound) implements Request {}

  /** Comes before a snapshot's chunks, so that the replica can count its room. Second format. */
  record Offer(long term, long transfer, Position position, long bytes) implements Request {}

  record Chunk(long transfer, String file, long offset, byte[] data) implements Request {}

  /** Follows a snapshot's last chunk. */
  record Install(long term, long transfer, SnapshotManifest manifest) implements Request {}

  /** From a leader that is to leave the group, to its successor: finish this change. */
  record Reassign(List<Member> members) implements Request {}

  /** From a replica that is stopping: will you keep my farewell? Second format. */
  record Leaving(Standing leaver) implements Request {}

  /** The farewell itself, with each keeper's ticket. Second format. */
  record Leave(String leaver, Farewell farewell, Map<String, Long> tickets) implements Request {}

  /**
   * From a whole replica: know my mark by this. Without a valid ticket it gets one. Fourth format.
   */
  record CheckIn(Standing from, long ticket, MarkStamp stamp) implements Request {}

  /** From a replica that has started. A {@link Report} confirms its mark. Fourth format. */
  record ShowMark(Standing from, MarkStamp stamp) implements Request {}

  sealed interface Reply extends Message {}

  /** The log matches the leader's through the request's end, and is synced through this index. */
  record Appended(long syncedIndex) implements Reply {}

  /** The logs do not meet where the request starts. */
  record Mismatch(long nextIndex) implements Reply {}

  /** The sender's term is over. */
  record Outdated(long term) implements Reply {}

  /** The replica follows the sender, but is waiting for its disk. Ask again. */
  record Busy() implements Reply {}

  record Ballot(boolean granted, long term, long incarnation) implements Reply {}

  /** A replica's answer to a {@link Probe}. Match on this, since any probe may meet a farewell. */
  sealed interface Reporting extends Reply {
    Standing standing();
  }

  record Report(Standing standing) implements Reporting {}

  /** A report to a replica that left this farewell here, and so reads the second format. */
  record ReportWithFarewell(Standing standing, Farewell farewell) implements Reporting {}

  /** The answer to {@link Leaving}, and to a first {@link CheckIn}. */
  record Ticket(Standing keeper, long number) implements Reply {}

  record Done() implements Reply {}

  /** The replica has restarted. What it acknowledged before is void. */
  record Recovering() implements Reply {}

  /** The node holds no replica. If it once did, these were the members when it left. */
  record Absent(List<Member> members) implements Reply {}

  record Failed(String reason) implements Reply {}
}
