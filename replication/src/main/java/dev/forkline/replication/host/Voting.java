package dev.forkline.replication.host;

import dev.forkline.replication.Member;
import dev.forkline.replication.ratis.Engine;
import dev.forkline.replication.ratis.Protos;
import dev.forkline.replication.recovery.Trust;
import dev.forkline.replication.wire.Message;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.jspecify.annotations.Nullable;

/** Gives and asks for votes, as far as the replica's {@link Trust} allows. */
final class Voting {
  private static final int TIMEOUTS_FOR_A_RIVAL = 3;

  private final String self;
  private final TrustFilter trustFilter;
  private final Engine engine;
  private final ReplicaRecovery recovery;
  private final AtomicReference<@Nullable Campaign> campaign = new AtomicReference<>();
  private final SplitVoteGuard splitVotes;
  private @Nullable RequestVoteRequestProto newcomersVote;

  Voting(
      String self,
      TrustFilter trustFilter,
      Engine engine,
      ReplicaRecovery recovery,
      long electionMillis) {
    this.self = self;
    this.trustFilter = trustFilter;
    this.engine = engine;
    this.recovery = recovery;
    splitVotes = new SplitVoteGuard(TIMEOUTS_FOR_A_RIVAL * electionMillis, GroupCalls::clockMillis);
  }

  Message.Reply onVote(RequestVoteRequestProto request) throws IOException {
    if (trustFilter.trust() instanceof Trust.Suspect) {
      return new Message.Recovering();
    }
    if (engine.isNewcomer()) {
      synchronized (trustFilter) { // Entries arrive under this lock, and may make it a member.
        if (engine.isNewcomer()) {
          return voteAsNewcomer(request);
        }
      }
    }
    return voteAsMember(request);
  }

  /**
   * The others count a newcomer as soon as their logs name it. If its leader fails before it has
   * that entry itself, they may be unable to elect another without its vote.
   */
  private Message.Ballot voteAsNewcomer(RequestVoteRequestProto request) throws IOException {
    if (!request.equals(newcomersVote)) {
      if (trustFilter.stale()
          || !mayVote(request)
          || termOf(request) <= engine.term()
          || !Protos.position(request.getCandidateLastEntry()).reaches(engine.last())) {
        return new Message.Ballot(
            false, Math.max(engine.term(), trustFilter.trust().floor()), recovery.incarnation());
      }
      if (!request.getPreVote()) {
        recovery.votedIn(termOf(request));
        engine.saveVote(
            termOf(request), request.getServerRequest().getRequestorId().toStringUtf8());
        newcomersVote = request;
      }
    }
    return new Message.Ballot(true, request.getCandidateTerm(), recovery.incarnation());
  }

  private Message.Ballot voteAsMember(RequestVoteRequestProto request) throws IOException {
    if (!mayVote(request)) {
      return refusedVote();
    }
    Engine.Vote vote = engine.onVote(request);
    if (vote.granted() && request.getPreVote()) {
      splitVotes.supported(termOf(request), outranks(request));
    }
    // A vote that was being given as the gate shut may be missing from the farewell.
    return new Message.Ballot(
        vote.granted() && !trustFilter.isShut(), vote.term(), recovery.incarnation());
  }

  /** Whether this replica has lately backed another for that term. */
  boolean givesWay(long term) {
    return splitVotes.givesWay(term);
  }

  private boolean outranks(RequestVoteRequestProto rival) {
    return !engine.last().reaches(Protos.position(rival.getCandidateLastEntry()))
        || rival.getServerRequest().getRequestorId().toStringUtf8().compareTo(self) < 0;
  }

  /** A candidate votes for itself, so the same rule holds it back. */
  Message.Ballot askForVote(Member voter, RequestVoteRequestProto request) throws IOException {
    if (!mayVote(request)) {
      return refusedVote();
    }
    if (request.getPreVote()) {
      return askForPreVote(voter, request);
    }
    Message.Ballot ballot = ballot(voter, request);
    if (!ballot.granted()) {
      return ballot;
    }
    int majority = joinCampaign(voter, request.getCandidateTerm());
    // In a majority of two, the candidate itself is the witness that the voter's poll will meet.
    if (majority == 2 || (majority > 2 && ballot(voter, request).equals(ballot))) {
      return ballot;
    }
    throw new IOException(voter.id() + "'s vote came late, or was forgotten");
  }

  private Message.Ballot askForPreVote(Member voter, RequestVoteRequestProto request)
      throws IOException {
    splitVotes.beginAsking();
    try {
      if (splitVotes.givesWay(termOf(request))) {
        return refusedVote();
      }
      Message.Ballot ballot = ballot(voter, request);
      return ballot.granted() && splitVotes.givesWay(termOf(request)) ? refusedVote() : ballot;
    } finally {
      splitVotes.endAsking();
    }
  }

  private int joinCampaign(Member voter, long term) throws InterruptedIOException {
    var fresh = new Campaign(term, engine.roster(), self);
    Campaign current = campaign.updateAndGet(c -> c == null || c.term() < term ? fresh : c);
    try {
      return current != null && current.term() == term ? current.join(voter.id()) : 0;
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("the election is over");
    }
  }

  private Message.Ballot ballot(Member voter, RequestVoteRequestProto request) throws IOException {
    return trustFilter.call(voter, new Message.Vote(request)) instanceof Message.Ballot ballot
        ? ballot
        : refusedVote();
  }

  private boolean mayVote(RequestVoteRequestProto request) {
    return trustFilter
        .trust()
        .votes(termOf(request), Protos.position(request.getCandidateLastEntry()));
  }

  /** Ratis's pre-vote carries the term before the one that it is about. */
  private static long termOf(RequestVoteRequestProto request) {
    return request.getCandidateTerm() + (request.getPreVote() ? 1 : 0);
  }

  /** Its term lifts the candidate past those in which this replica may have voted. */
  private Message.Ballot refusedVote() {
    return new Message.Ballot(false, trustFilter.trust().floor(), recovery.incarnation());
  }
}
