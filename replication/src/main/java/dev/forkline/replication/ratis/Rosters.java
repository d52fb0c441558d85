package dev.forkline.replication.ratis;

import static org.apache.ratis.proto.RaftProtos.LogEntryProto.LogEntryBodyCase.CONFIGURATIONENTRY;

import dev.forkline.replication.Member;
import dev.forkline.replication.disk.LogTip;
import dev.forkline.replication.recovery.Roster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.LogEntryHeader;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.raftlog.RaftLogIOException;
import org.jspecify.annotations.Nullable;

/** Reads a group's members from Ratis's log. */
final class Rosters {
  private record Finding(TermIndex last, long committed, Roster roster) {}

  private record Named(RaftConfiguration conf, Roster roster) {}

  private final RaftServer.Division division;
  private volatile @Nullable Named named;
  private volatile @Nullable Finding found;

  Rosters(RaftServer.Division division) {
    this.division = division;
  }

  /** The members by which Ratis counts. */
  @SuppressWarnings("ReferenceEquality") // It is asked several times a round.
  Roster named() {
    RaftConfiguration conf = division.getRaftConf();
    Named last = named;
    if (last == null || last.conf() != conf) {
      var roster =
          new Roster(
              Protos.members(conf.getCurrentPeers()), Protos.members(conf.getPreviousPeers()));
      last = new Named(conf, roster);
      named = last;
    }
    return last.roster();
  }

  /** These alone then elect this replica, and its term's first entry names them. */
  void assume(List<Member> voters) throws IOException {
    var members = RaftConfigurationProto.newBuilder();
    Protos.peers(voters).forEach(peer -> members.addPeers(peer.getRaftPeerProto()));
    RatisInternals.assumeMembers(
        division,
        LogEntryProto.newBuilder()
            .setTerm(division.getInfo().getCurrentTerm())
            .setIndex(division.getRaftLog().getNextIndex())
            .setConfigurationEntry(members)
            .build());
  }

  /** Whether a node is a member now, or after the change that is open. */
  static boolean isCurrent(RaftConfiguration members, RaftPeerId node) {
    return members.getCurrentPeers().stream().anyMatch(peer -> peer.getId().equals(node));
  }

  boolean committed() {
    return isCommitted(division.getRaftConf());
  }

  /** Whether a change that was logged at this index has ended for good. */
  boolean hasEnded(long change) {
    RaftConfiguration conf = division.getRaftConf();
    return change < conf.getLogEntryIndex() && isCommitted(conf);
  }

  private boolean isCommitted(RaftConfiguration conf) {
    return conf.getPreviousPeers().isEmpty()
        && conf.getLogEntryIndex() <= division.getRaftLog().getLastCommittedIndex();
  }

  /**
   * A leader that is elected in the middle of a change names the new members alone, though the old
   * ones may still go on without it. So the change counts as open until that entry is known to be
   * committed, or is followed by one of the machine's, which a leader appends only after that.
   */
  Roster proven() {
    RaftLog log = division.getRaftLog();
    TermIndex last = log.getLastEntryTermIndex();
    long committed = log.getLastCommittedIndex();
    if (last == null
        || last.getIndex() <= committed
        || last.getIndex() != division.getRaftConf().getLogEntryIndex()) {
      return named();
    }
    Finding known = found;
    if (known == null || !known.last().equals(last) || known.committed() != committed) {
      try {
        known = new Finding(last, committed, search(log, committed + 1, last.getIndex()));
      } catch (RaftLogIOException e) {
        throw new UncheckedIOException(e);
      }
      found = known;
    }
    return known.roster();
  }

  /** Whether nothing has been logged since the last entry that names the members. */
  boolean endTheLog() {
    return division.getRaftConf().getLogEntryIndex() == division.getRaftLog().getNextIndex() - 1;
  }

  /** Whether the log alone, as a restart leaves it, shows that its last change has ended. */
  boolean provenByTheLog() throws RaftLogIOException {
    RaftLog log = division.getRaftLog();
    return !endTheLog()
        || search(log, log.getStartIndex(), log.getNextIndex() - 1).previous().isEmpty();
  }

  private Roster search(RaftLog log, long from, long last) throws RaftLogIOException {
    long nextTerm = -1;
    boolean passedTheMachines = false;
    for (LogEntryHeader header : List.of(log.getEntries(from, last + 1)).reversed()) {
      LogEntryProto entry =
          header.getLogEntryBodyCase() == CONFIGURATIONENTRY ? log.get(header.getIndex()) : null;
      if (entry == null) {
        passedTheMachines = true;
      } else if (entry.getConfigurationEntry().getOldPeersCount() > 0) {
        return entry.getTerm() == nextTerm ? named() : LogTip.rosterOf(entry, named());
      } else if (passedTheMachines) {
        break;
      } else {
        nextTerm = entry.getTerm();
      }
    }
    return named();
  }
}
