package dev.forkline.replication.disk;

import dev.forkline.replication.Member;
import dev.forkline.replication.recovery.Position;
import dev.forkline.replication.recovery.Roster;
import java.io.IOException;
import java.util.List;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftPeerProto;
import org.jspecify.annotations.Nullable;

/** Where a replica's files end, and the members that they name last. */
public record LogTip(Position last, Roster roster) {
  /** What there is before the log. */
  static LogTip of(Roster first, @Nullable Snapshot snapshot) throws IOException {
    if (snapshot == null) {
      return new LogTip(Position.EMPTY, first);
    }
    var members = LogEntryProto.parseFrom(snapshot.manifest().configuration());
    return new LogTip(snapshot.position(), rosterOf(members, first));
  }

  /** The log may reach back past the snapshot. */
  LogTip then(LogEntryProto entry) {
    return entry.getIndex() <= last.index()
        ? this
        : new LogTip(new Position(entry.getTerm(), entry.getIndex()), rosterOf(entry, roster));
  }

  /** The members after an entry. */
  public static Roster rosterOf(LogEntryProto entry, Roster before) {
    var named = entry.getConfigurationEntry();
    return entry.hasConfigurationEntry()
        ? new Roster(members(named.getPeersList()), members(named.getOldPeersList()))
        : before;
  }

  private static List<Member> members(List<RaftPeerProto> peers) {
    return peers.stream().map(p -> new Member(p.getId().toStringUtf8(), p.getAddress())).toList();
  }
}
