package dev.forkline.replication.host;

import dev.forkline.replication.GroupStatus.Role;
import dev.forkline.replication.Member;
import dev.forkline.replication.disk.GroupDir;
import dev.forkline.replication.disk.Incoming;
import dev.forkline.replication.disk.Room;
import dev.forkline.replication.ratis.Engine;
import dev.forkline.replication.ratis.Protos;
import dev.forkline.replication.recovery.Farewell;
import dev.forkline.replication.recovery.KeptFarewells;
import dev.forkline.replication.recovery.Position;
import dev.forkline.replication.recovery.Standing;
import dev.forkline.replication.recovery.Trust;
import dev.forkline.replication.wire.Message;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.jspecify.annotations.Nullable;

/** Stands between an engine and its peers, and lets through only what its {@link Trust} allows. */
final class Gate {
  private static final long MAX_UNAPPLIED_WITHOUT_ROOM = 100;

  private final String self;
  private final Engine engine;
  private final Recovery recovery;
  private final Peers peers;
  private final GroupDir dir;
  private final AtomicReference<@Nullable Campaign> campaign = new AtomicReference<>();
  private volatile boolean stale;
  private volatile boolean shut;
  private volatile boolean dropsState;
  private @Nullable RequestVoteRequestProto newcomersVote;

  Gate(String self, Engine engine, Recovery recovery, Peers peers, GroupDir dir) {
    this.self = self;
    this.engine = engine;
    this.recovery = recovery;
    this.peers = peers;
    this.dir = dir;
  }

  Engine engine() {
    return engine;
  }

  Recovery recovery() {
    return recovery;
  }

  Trust trust() {
    return shut ? new Trust.Suspect() : recovery.trust(engine);
  }

  /** From now on the replica promises nothing more. Returns whether it had forgotten nothing. */
  synchronized boolean shut() {
    boolean whole = !stale && trust() instanceof Trust.Whole;
    shut = true;
    return whole;
  }

  /** Whether the files have changed under the engine, which must start again to take them up. */
  boolean stale() {
    return stale;
  }

  /** Whether the engine will start again without its log and snapshot. */
  boolean dropsState() {
    return dropsState;
  }

  Standing standing() {
    Trust trust = trust();
    long term = engine.term();
    Position last = engine.last();
    return new Standing(
        self,
        recovery.incarnation(),
        trust instanceof Trust.Whole,
        engine.leads(term),
        Math.max(term, Math.max(last.term(), recovery.floor())),
        last,
        engine.provenRoster());
  }

  /** A replica that has set its files aside cannot vote until it knows the members again. */
  Message.Reply onProbe(Standing asker) throws IOException {
    recovery.hearOf(asker.roster().all());

    if (!engine.roster().known() && asker.introduces(self)) {
      learnMembers(asker);
    }
    Optional<Farewell> farewell = recovery.farewells().askedBy(asker, reign());
    return farewell.isPresent()
        ? new Message.ReportWithFarewell(standing(), farewell.get())
        : new Message.Report(standing());
  }

  /** The reign is read first, so that any change after the standing that is sent will show. */
  Message.Reply onLeaving(Standing leaver) {
    long ticket = ThreadLocalRandom.current().nextLong();
    recovery.farewells().promise(leaver, ticket, reign());
    return new Message.Ticket(standing(), ticket);
  }

  void onLeave(Message.Leave leave) {
    Long ticket = leave.tickets().get(self);
    if (ticket != null) {
      recovery.farewells().keep(leave.leaver(), ticket, leave.farewell());
    }
  }

  private KeptFarewells.Reign reign() {
    return new KeptFarewells.Reign(engine.term(), engine.membersIndex());
  }

  private synchronized void learnMembers(Standing asker) throws IOException {
    if (!stale) {
      dir.join(asker);
      stale = true;
    }
  }

  synchronized Message.Reply onAppend(AppendEntriesRequestProto request) throws IOException {
    Message.Reply refusal = refusal(request.getLeaderTerm());
    if (refusal != null) {
      return refusal;
    }
    // Entries can arrive faster than they are applied, and only applied ones can be purged.
    boolean glutted = engine.unapplied() > MAX_UNAPPLIED_WITHOUT_ROOM && dir.room().isScarce();
    return glutted && request.getEntriesCount() > 0 ? new Message.Busy() : engine.onAppend(request);
  }

  /**
   * A replica that lacks the snapshot's last entry was not in the majority that committed it. That
   * majority holds all that it may have promised, so it can delete its own files to make room.
   */
  synchronized Message.Reply onOffer(Message.Offer offer) throws IOException {
    Message.Reply refusal = refusal(offer.term());
    if (refusal != null) {
      return refusal;
    }
    long ownBytes = engine.holds(offer.position()) ? 0 : engine.bytes();
    Room.Verdict verdict = dir.incoming().offer(offer.transfer(), offer.bytes(), ownBytes);
    if (verdict == Room.Verdict.DROP_OWN) {
      dir.dropStateAtNextOpen(standing());
      dropsState = true;
      stale = true;
    }
    return verdict == Room.Verdict.TAKE ? new Message.Done() : new Message.Busy();
  }

  /** A leader of the first format makes no offer. Its store is about as large as ours. */
  Message.Reply onChunk(Message.Chunk chunk) throws IOException {
    Incoming incoming = dir.incoming();
    if (!incoming.isTaking(chunk.transfer())
        && (chunk.offset() > 0
            || incoming.offer(chunk.transfer(), engine.bytes(), 0) != Room.Verdict.TAKE)) {
      return new Message.Busy();
    }
    incoming.write(chunk.transfer(), chunk.file(), chunk.offset(), chunk.data());
    return new Message.Done();
  }

  /** A log that lacks the snapshot's last entry holds nothing after it that could be committed. */
  synchronized Message.Reply onInstall(Message.Install install) throws IOException {
    Message.Reply refusal = refusal(install.term());
    if (refusal != null) {
      return refusal;
    }
    if (engine.holds(install.manifest().position())) {
      dir.incoming().discard();
    } else {
      dir.receive(install.transfer(), install.manifest());
      stale = true;
    }
    return new Message.Done();
  }

  private Message.@Nullable Reply refusal(long leaderTerm) {
    if (stale) {
      return new Message.Busy();
    }
    Trust trust = trust();
    if (trust instanceof Trust.Suspect) {
      return new Message.Recovering();
    }
    return trust.follows(leaderTerm) && leaderTerm >= engine.term()
        ? null
        : new Message.Outdated(Math.max(trust.floor(), engine.term()));
  }

  Message.Reply onVote(RequestVoteRequestProto request) throws IOException {
    if (trust() instanceof Trust.Suspect) {
      return new Message.Recovering();
    }
    return engine.isNewcomer() ? voteAsNewcomer(request) : voteAsMember(request);
  }

  /**
   * The others count a newcomer as soon as their logs name it. If its leader fails before it has
   * that entry itself, they may be unable to elect another without its vote.
   */
  private synchronized Message.Ballot voteAsNewcomer(RequestVoteRequestProto request)
      throws IOException {
    if (!engine.isNewcomer()) {
      return voteAsMember(request);
    }
    if (!request.equals(newcomersVote)) {
      if (stale
          || !mayVote(request)
          || termOf(request) <= engine.term()
          || !Protos.position(request.getCandidateLastEntry()).reaches(engine.last())) {
        return new Message.Ballot(
            false, Math.max(engine.term(), trust().floor()), recovery.incarnation());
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
    var reply = engine.onVote(request);
    // A vote that was being given as the gate shut may be missing from the farewell.
    return new Message.Ballot(
        reply.getServerReply().getSuccess() && !shut, reply.getTerm(), recovery.incarnation());
  }

  Message.Reply onTakeOver(Message.TakeOver order) throws IOException {
    return trust() instanceof Trust.Whole && engine.onTakeOver(order.raft())
        ? new Message.Done()
        : new Message.Recovering();
  }

  /** A candidate votes for itself, so the same rule holds it back. */
  Message.Ballot askForVote(Member voter, RequestVoteRequestProto request) throws IOException {
    if (!mayVote(request)) {
      return refusedVote();
    }
    Message.Ballot ballot = ballot(voter, request);
    if (request.getPreVote() || !ballot.granted()) {
      return ballot;
    }
    int majority = joinCampaign(voter, request.getCandidateTerm());
    // In a majority of two, the candidate itself is the witness that the voter's poll will meet.
    if (majority == 2 || (majority > 2 && ballot(voter, request).equals(ballot))) {
      return ballot;
    }
    throw new IOException(voter.id() + "'s vote came late, or was forgotten");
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
    return call(voter, new Message.Vote(request)) instanceof Message.Ballot ballot
        ? ballot
        : refusedVote();
  }

  private boolean mayVote(RequestVoteRequestProto request) {
    return trust().votes(termOf(request), Protos.position(request.getCandidateLastEntry()));
  }

  /** Ratis's pre-vote carries the term before the one that it is about. */
  private static long termOf(RequestVoteRequestProto request) {
    return request.getCandidateTerm() + (request.getPreVote() ? 1 : 0);
  }

  /** Its term lifts the candidate past those in which this replica may have voted. */
  private Message.Ballot refusedVote() {
    return new Message.Ballot(false, trust().floor(), recovery.incarnation());
  }

  /** A peer that has lost its data may not know whom to poll, so this one introduces the group. */
  Message.Reply call(Member to, Message.Request request) throws IOException {
    Message.Reply reply = peers.call(to, request);
    if (reply instanceof Message.Recovering || reply instanceof Message.Absent) {
      peers.call(to, new Message.Probe(standing(), engine.role() == Role.LEADER));
    }
    return reply;
  }
}
