package dev.forkline.replication.ratis;

import dev.forkline.replication.recovery.Position;
import java.io.IOException;
import java.util.function.Supplier;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.util.LifeCycle;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The steps of an election that Raft needs and Ratis leaves out. Each is under Ratis's own lock.
 */
final class Elections {
  private static final Logger LOG = LoggerFactory.getLogger(Elections.class);

  private final RaftServer.Division division;
  private final DivisionInfo info;
  private final Supplier<Position> last;
  private boolean unsaved;

  Elections(RaftServer.Division division, Supplier<Position> last) {
    this.division = division;
    this.last = last;
    info = division.getInfo();
  }

  /**
   * Ratis starts no timer on a replica that only the new half of a joint entry names. After a power
   * cut, that replica may be the only one with the entry, and so the only one that can win.
   */
  void standIfAdmitted() throws IOException {
    synchronized (division) {
      if (info.getLifeCycleState() == LifeCycle.State.STARTING
          && Rosters.isCurrent(division.getRaftConf(), division.getId())) {
        RatisInternals.startAsFollower(division);
      }
    }
  }

  /**
   * Ratis refuses a candidate that this replica's log does not name. One with a more complete log
   * knows the members better, and is judged like any other.
   */
  boolean voteForStranger(RaftPeerId candidate, RequestVoteRequestProto request)
      throws IOException {
    synchronized (division) {
      if (info.getLifeCycleState() != LifeCycle.State.RUNNING
          || last.get().reaches(Protos.position(request.getCandidateLastEntry()))) {
        return false;
      }
      if (request.getPreVote()) {
        return !hearsALeaderOtherThan(candidate);
      }
      if (request.getCandidateTerm() <= info.getCurrentTerm()
          && !isFreeFor(candidate, request.getCandidateTerm())) {
        return false;
      }
      RatisInternals.becomeFollower(division, request.getCandidateTerm());
      RatisInternals.grantVote(division, candidate);
      RatisInternals.saveTermAndVote(division);
      return true;
    }
  }

  private boolean isFreeFor(RaftPeerId candidate, long term) throws IOException {
    RaftPeerId votedFor = RatisInternals.votedFor(division);
    return term == info.getCurrentTerm()
        && (votedFor == null || votedFor.equals(candidate))
        && !hearsALeaderOtherThan(candidate);
  }

  private boolean hearsALeaderOtherThan(RaftPeerId candidate) {
    RaftPeerId leader = info.getLeaderId();
    if (leader == null || leader.equals(candidate)) {
      return false;
    }
    var heard = info.getRoleInfoProto().getFollowerInfo().getLeaderInfo();
    return info.isLeader()
        || heard.getLastRpcElapsedTimeMs() < division.properties().minRpcTimeoutMs();
  }

  /**
   * Makes a follower of a candidate that would otherwise stay one. If it cannot write its vote,
   * Ratis ends the election and starts no timer. If it was told to stand, Ratis skips the pre-vote
   * in every round, so its term rises for as long as it is cut off. One thread calls this.
   */
  void endStuckCandidacy() throws IOException {
    if (!info.isCandidate() && !unsaved) {
      return;
    }
    synchronized (division) {
      if (!info.isAlive()) {
        return;
      }
      long term = info.getCurrentTerm();
      boolean failed = info.isCandidate() && RatisInternals.hasNoElection(division);
      if (failed || (info.isCandidate() && term > RatisInternals.forcedTerm(division))) {
        RatisInternals.becomeFollower(division, term);
      }
      if (failed || unsaved) {
        saveTerm();
      }
    }
  }

  /** Has a follower with no leader draw a new time-out. Ratis sleeps through the one it has. */
  void restartTimer() throws IOException {
    synchronized (division) {
      if (info.getLifeCycleState() == LifeCycle.State.RUNNING
          && info.isFollower()
          && info.getLeaderId() == null) {
        RatisInternals.becomeFollower(division, info.getCurrentTerm());
      }
    }
  }

  /** No vote was asked for in that term, so nothing rests on it meanwhile. */
  private void saveTerm() {
    try {
      RatisInternals.saveTermAndVote(division);
      unsaved = false;
    } catch (IOException e) {
      if (!unsaved) {
        LOG.error("{} cannot write its vote, and keeps trying", division.getMemberId(), e);
      }
      unsaved = true;
    }
  }
}
