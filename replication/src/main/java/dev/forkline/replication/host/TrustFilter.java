package dev.forkline.replication.host;

import dev.forkline.replication.GroupStatus.Role;
import dev.forkline.replication.Member;
import dev.forkline.replication.disk.DiskSpace;
import dev.forkline.replication.disk.GroupDir;
import dev.forkline.replication.disk.Incoming;
import dev.forkline.replication.ratis.Engine;
import dev.forkline.replication.recovery.Farewell;
import dev.forkline.replication.recovery.KeptFarewells;
import dev.forkline.replication.recovery.MarkStamp;
import dev.forkline.replication.recovery.Position;
import dev.forkline.replication.recovery.Roster;
import dev.forkline.replication.recovery.Standing;
import dev.forkline.replication.recovery.Trust;
import dev.forkline.replication.wire.Message;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongPredicate;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Stands between an engine and its peers, and lets through only what its {@link Trust} allows. */
final class TrustFilter {
  private static final Logger LOG = LoggerFactory.getLogger(TrustFilter.class);
  private static final long MAX_UNAPPLIED_WITHOUT_ROOM = 100;

  private final String self;
  private final Engine engine;
  private final ReplicaRecovery recovery;
  private final GroupCalls peers;
  private final GroupDir dir;
  private final Voting voting;
  private final MemberSteps steps;
  private final AtomicBoolean checkingIn = new AtomicBoolean();
  private volatile boolean stale;
  private volatile boolean leaving;
  private volatile boolean shut;
  private volatile boolean dropsState;

  TrustFilter(
      String self, Engine engine, ReplicaRecovery recovery, GroupCalls peers, GroupDir dir) {
    this.self = self;
    this.engine = engine;
    this.recovery = recovery;
    this.peers = peers;
    this.dir = dir;
    voting = new Voting(self, this, engine, recovery, peers.electionMillis());
    steps = new MemberSteps(this, engine);
  }

  MemberSteps steps() {
    return steps;
  }

  Voting voting() {
    return voting;
  }

  Engine engine() {
    return engine;
  }

  ReplicaRecovery recovery() {
    return recovery;
  }

  Trust trust() {
    return shut ? new Trust.Suspect() : recovery.trust(engine);
  }

  /** The replica still acknowledges, but takes no lead, and begins no change that needs it. */
  void announceLeaving() {
    leaving = true;
    steps.spare(standing());
  }

  /**
   * From now on the replica promises nothing more, and takes no file. Returns whether it had
   * forgotten nothing.
   */
  synchronized boolean shut() {
    boolean whole = !stale && trust() instanceof Trust.Whole;
    shut = true;
    return whole;
  }

  boolean isShut() {
    return shut;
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
    // With the members, an empty replica would lead wiped ones to start the group afresh.
    boolean bereft = last.equals(Position.EMPTY) && recovery.past().hasSetAside();
    Roster roster = engine.provenRoster();
    return new Standing(
        self,
        recovery.incarnation(),
        trust instanceof Trust.Whole,
        engine.leads(term),
        Math.max(term, Math.max(last.term(), recovery.floor())),
        last,
        bereft ? Roster.UNKNOWN : roster);
  }

  /** A replica that has set its files aside cannot vote until it knows the members again. */
  Message.Reply onProbe(Standing asker) throws IOException {
    recovery.hearOf(asker.roster().all());
    if (!engine.roster().known() && asker.introduces(self)) {
      learnMembers(asker);
    }
    if (asker.incarnation() == SoleMemberCheck.NO_INCARNATION) {
      return new Message.Report(
          standing()); // It trusts nothing on this answer, so its farewell stays.
    }
    recovery.marks().askedBy(asker);
    Optional<Farewell> farewell = recovery.farewells().askedBy(asker, reign());
    return farewell.isPresent()
        ? new Message.ReportWithFarewell(standing(), farewell.get())
        : new Message.Report(standing());
  }

  /** The reign is read first, so that any change after the standing that is sent will show. */
  Message.Reply onLeaving(Standing leaver) {
    if (!steps.spare(leaver)) {
      return new Message.Busy();
    }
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

  /** Tells the peers that are due of this replica's mark. */
  void checkIn() {
    var others = engine.roster().all().stream().filter(m -> !m.id().equals(self)).toList();
    List<Member> due = recovery.marks().due(others);
    // Entries wait for the disk under the lock, and the caller must not.
    if (!due.isEmpty() && checkingIn.compareAndSet(false, true)) {
      Thread.ofPlatform().daemon().name("check-in").start(() -> checkIn(due));
    }
  }

  private synchronized void checkIn(List<Member> due) {
    try {
      MarkStamp stamp = recovery.marks().nextStamp();
      if (isSettled()) {
        recovery.marks().checkIn(standing(), due, stamp);
      }
    } catch (IOException | RuntimeException e) {
      LOG.debug("Group {} cannot tell of its mark", dir.group(), e); // Ratis may have closed.
    } finally {
      checkingIn.set(false);
    }
  }

  synchronized Message.Reply onCheckIn(Message.CheckIn in) {
    return isSettled() ? recovery.marks().onCheckIn(in, standing()) : new Message.Busy();
  }

  /** The standing is read first, so that it names the members under which the mark was known. */
  Message.Reply onShowMark(Message.ShowMark shown) {
    return recovery.marks().onShow(shown, standing());
  }

  /** Needs this lock, under which entries and snapshots arrive. */
  private boolean isSettled() {
    return !stale && trust() instanceof Trust.Whole && engine.membersSettled();
  }

  private void beforeItPasses(AppendEntriesRequestProto request, LongPredicate isOldNews)
      throws IOException {
    for (LogEntryProto entry : request.getEntriesList()) {
      if (entry.getConfigurationEntry().getOldPeersCount() > 0
          && !isOldNews.test(entry.getIndex())) {
        recovery.marks().membersMayChange();
      }
    }
  }

  private KeptFarewells.Reign reign() {
    return new KeptFarewells.Reign(engine.term(), engine.membersIndex());
  }

  private synchronized void learnMembers(Standing asker) throws IOException {
    if (!stale && !shut) {
      dir.join(asker);
      stale = true;
    }
  }

  synchronized Message.Reply onAppend(AppendEntriesRequestProto request) throws IOException {
    Message.Reply refusal = refusal(request.getLeaderTerm());
    if (refusal != null) {
      return refusal;
    }
    beforeItPasses(request, _ -> false);
    engine.hearOfCommit(request.getLeaderCommit());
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
    DiskSpace.Verdict verdict = dir.incoming().offer(offer.transfer(), offer.bytes(), ownBytes);
    if (verdict == DiskSpace.Verdict.DROP_OWN) {
      dir.dropStateAtNextOpen(standing());
      dropsState = true;
      stale = true;
    }
    return verdict == DiskSpace.Verdict.TAKE ? new Message.Done() : new Message.Busy();
  }

  /** A leader of the first format makes no offer. Its store is about as large as ours. */
  synchronized Message.Reply onChunk(Message.Chunk chunk) throws IOException {
    if (shut) {
      return new Message.Busy();
    }
    Incoming incoming = dir.incoming();
    if (!incoming.isTaking(chunk.transfer())
        && (chunk.offset() > 0
            || incoming.offer(chunk.transfer(), engine.bytes(), 0) != DiskSpace.Verdict.TAKE)) {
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
      recovery.marks().membersMayChange();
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

  Message.Reply onTakeOver(Message.TakeOver order) throws IOException {
    return !leaving && trust() instanceof Trust.Whole && engine.onTakeOver(order.raft())
        ? new Message.Done()
        : new Message.Recovering();
  }

  /** It has this lock, so that no entry arrives meanwhile. */
  synchronized boolean goOnWithout(String partner) throws IOException {
    if (stale || !(trust() instanceof Trust.Whole)) {
      return false;
    }
    recovery.marks().membersMayChange();
    dir.noteSurvival(engine.last());
    return engine.goOnWithout(partner);
  }

  /** The standings of those that answer, after this replica's own. */
  List<Standing> ask(List<Member> members) throws InterruptedException {
    Standing own = standing();
    var answers = new ArrayList<>(List.of(own));
    var others = members.stream().filter(member -> !member.id().equals(self)).toList();
    for (Message.Reply reply : peers.callAll(others, new Message.Probe(own, false))) {
      if (reply instanceof Message.Reporting answer) {
        answers.add(answer.standing());
      }
    }
    return answers;
  }

  /**
   * Whether a majority has voted in no later term. A replica that has not recovered may have
   * forgotten a vote, and one that has answers with the last term in which it may have given one.
   */
  boolean isBackedIn(long term) throws InterruptedException {
    Roster roster = engine.provenRoster();
    List<String> backers =
        ask(roster.all()).stream()
            .filter(answer -> answer.whole() && answer.term() <= term)
            .map(Standing::id)
            .toList();
    return roster.quorum(backers::contains);
  }

  /** Whether the others could go on without this replica, and hold all that it has applied. */
  boolean isDispensable() throws InterruptedException {
    long applied = engine.appliedIndex();
    Roster roster = engine.roster();
    List<String> holders =
        ask(roster.all()).stream()
            .filter(answer -> answer.whole() && answer.last().index() >= applied)
            .map(Standing::id)
            .toList();
    return roster.quorum(id -> !id.equals(self) && holders.contains(id));
  }

  /** A peer that has lost its data may not know whom to poll, so this one introduces the group. */
  Message.Reply call(Member to, Message.Request request) throws IOException {
    if (request instanceof Message.Append append) {
      beforeItPasses(append.raft(), engine::hasEnded);
    }
    engine.promise();
    Message.Reply reply = peers.call(to, request);
    if (reply instanceof Message.Recovering || reply instanceof Message.Absent) {
      peers.call(to, new Message.Probe(standing(), engine.role() == Role.LEADER));
    }
    return reply;
  }
}
