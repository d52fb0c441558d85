package dev.forkline.replication.host;

import dev.forkline.replication.Era;
import dev.forkline.replication.GroupStatus;
import dev.forkline.replication.Member;
import dev.forkline.replication.Witnesses;
import dev.forkline.replication.disk.Mark;
import dev.forkline.replication.ratis.Engine;
import dev.forkline.replication.recovery.Farewell;
import dev.forkline.replication.recovery.KeptFarewells;
import dev.forkline.replication.recovery.Past;
import dev.forkline.replication.recovery.Position;
import dev.forkline.replication.recovery.RecoveryPoll;
import dev.forkline.replication.recovery.Standing;
import dev.forkline.replication.recovery.Trust;
import dev.forkline.replication.wire.Message;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One incarnation's way back to being trusted: it asks the questions that {@link RecoveryPoll}
 * judges.
 */
final class ReplicaRecovery {
  private final long incarnation = ThreadLocalRandom.current().nextLong();
  private final AtomicReference<Trust> trust = new AtomicReference<>(Trust.atStart());
  private final Map<String, Member> heardOf = new ConcurrentHashMap<>();
  private final KeptFarewells farewells = new KeptFarewells();
  private final GroupCalls peers;
  private final Mark mark;
  private final MarkExchange marks;
  private final Witnesses witnesses;

  private volatile RecoveryPoll lastPoll = new RecoveryPoll(List.of());
  private volatile @Nullable String awaitedBystander;
  private volatile Past past = Past.NONE;
  private volatile boolean awaitsConsent;

  /** What a mark or a farewell has shown. It holds for as long as the replica is suspect. */
  private volatile Trust.@Nullable Bound marked;

  private volatile Trust.@Nullable Bound farewell;

  ReplicaRecovery(GroupCalls peers, Witnesses witnesses, Mark mark) {
    this.mark = mark;
    marks = new MarkExchange(mark, peers);
    this.peers = peers;
    this.witnesses = witnesses;
  }

  /** Takes what the disk shows, each time that it is opened. */
  void recall(Past shown) {
    past = shown;
  }

  Past past() {
    return past;
  }

  long incarnation() {
    return incarnation;
  }

  Trust trust(Engine engine) {
    Trust now = trust.get();
    return now instanceof Trust.Bound
        ? trust.updateAndGet(
            it -> it.holding(Math.min(engine.term(), engine.syncedTerm()), engine.last()))
        : now;
  }

  long floor() {
    return trust.get().floor();
  }

  /** Those of other replicas. Like everything else in memory, they go when this one fails. */
  KeptFarewells farewells() {
    return farewells;
  }

  MarkExchange marks() {
    return marks;
  }

  boolean suspect() {
    return trust.get() instanceof Trust.Suspect;
  }

  /** The replica is its group's only member, so its own log is all that it owes. */
  void alone(Position last) throws IOException {
    polled(new Trust.Bound(last.term(), last));
  }

  void votedIn(long term) {
    trust.updateAndGet(now -> now.votedIn(term));
  }

  void owe(Position last) {
    trust.updateAndGet(now -> now.owing(last));
  }

  /** These nodes are worth asking. Which of them count is for the most complete log to say. */
  void hearOf(Collection<Member> members) {
    members.forEach(member -> heardOf.put(member.id(), member));
  }

  void poll(Supplier<Standing> own) throws IOException, InterruptedException {
    if (suspect()) {
      showMark(own.get());
    }
    RecoveryPoll earlier = lastPoll.answers().isEmpty() ? ask(own.get()) : lastPoll;
    lastPoll = ask(own.get());
    // No leader is elected without a vote of that majority, so the others need not hold back.
    boolean blank = past.leavesBlank(lastPoll.answers().getFirst().last());
    awaitsConsent = blank && lastPoll.hasLostAMajority(_ -> false);
    if (blank && mayHaveLostAMajority(lastPoll)) {
      return;
    }
    takeProof();
    RecoveryPoll steady = lastPoll.steadySince(earlier);
    Optional<Trust.Bound> bound = steady.bound().filter(found -> past.allows(found.owed()));
    if (bound.isEmpty() || !steady.mayHaveSplit()) {
      awaitedBystander = null;
    }
    if (bound.isPresent() && (!steady.mayHaveSplit() || isStillTheGroup(steady))) {
      polled(bound.get());
    }
  }

  /** A node that runs and gives no standing may be an empty one that has only just started. */
  private boolean mayHaveLostAMajority(RecoveryPoll poll) {
    return poll.hasLostAMajority(witnesses::hears);
  }

  private boolean isStillTheGroup(RecoveryPoll poll) throws InterruptedException {
    var others = Bystanders.of(poll, peers, witnesses);
    hearOf(others.ahead());
    awaitedBystander = others.waitingFor();
    return others.ahead().isEmpty() && others.waitingFor() == null;
  }

  private void showMark(Standing own) throws IOException, InterruptedException {
    marks
        .prove(own, othersThan(own), id -> !witnesses.hasLeft(peers.group(), id))
        .ifPresent(bound -> marked = bound);
    takeProofUnlessBlank(own);
  }

  /** A blank replica must first learn whether it is one of a majority. */
  private void takeProofUnlessBlank(Standing own) throws IOException {
    if (!past.leavesBlank(own.last())) {
      takeProof();
    }
  }

  /** Once the replica has taken part again, both proofs are out of date. */
  private synchronized void takeProof() throws IOException {
    if (suspect() && marked != null) {
      trust.set(marked);
    } else if (suspect() && farewell != null) {
      polled(farewell);
    }
  }

  /** The mark must cover the replica's promises before it makes another. */
  private synchronized void polled(Trust.Bound bound) throws IOException {
    if (suspect()) {
      mark.startFrom(bound);
    }
    trust.updateAndGet(now -> now.polled(bound));
  }

  /** The answers on which a bound may be forced. */
  RecoveryPoll pollToForce(Supplier<Standing> own) throws IOException, InterruptedException {
    if (witnesses.hasLeft(peers.group(), own.get().id())) {
      throw new IOException("this replica has been replaced");
    }
    ask(own.get()); // Finds the members, if this replica's own list is out of date.
    return ask(own.get());
  }

  /** Gives this replica, and each other that is recovering, the same forced bound. */
  void force(RecoveryPoll poll, Trust.Bound found) throws IOException {
    boolean lost = poll.hasLostAMajority(_ -> true); // To write a replica off is to lose its disk.
    if (!lost && poll.answers().stream().anyMatch(Standing::leads) && poll.bound().isPresent()) {
      return; // The group is not waiting, so nothing needs to be written off.
    }
    checkMayForce(found);
    Trust.Bound bound = lost || mayGiveUpEntries(found, poll) ? afterALoss(found, poll) : found;
    for (Standing answer : poll.answers().subList(1, poll.answers().size())) {
      Member member = heardOf.get(answer.id());
      if (member != null && !answer.whole()) {
        peers.call(member, new Message.Resume(answer.incarnation(), bound));
      }
    }
    polled(bound);
  }

  /** An old disk looks like a sound one, so a suspect replica's is taken for old without proof. */
  private boolean mayGiveUpEntries(Trust.Bound bound, RecoveryPoll poll) {
    boolean writesNobodyOff =
        poll.bound().filter(it -> bound.owed().reaches(it.owed())).isPresent();
    return !bound.owed().reaches(lastKnown())
        || (suspect() && !writesNobodyOff && !isVouchedFor(bound, poll));
  }

  /**
   * It takes a mark with no promise beyond the bound, and that mark's word or an operator's. A peer
   * that has run on would have confirmed a sound mark, so that counts only if there is none.
   */
  private boolean isVouchedFor(Trust.Bound bound, RecoveryPoll poll) {
    Trust.Bound left = mark.bound();
    boolean markCounts =
        mark.lastStamp(0).isPresent() && poll.answers().stream().noneMatch(Standing::whole);
    return bound.owed().reaches(left.owed())
        && Era.of(bound.term()) >= Era.of(left.term())
        && (markCounts || witnesses.vouchForDisk());
  }

  /** The latest entry that this replica knows to have existed, apart from those in its log. */
  private Position lastKnown() {
    Position owed = trust.get() instanceof Trust.Bound bound ? bound.owed() : Position.EMPTY;
    return Collections.max(List.of(owed, past.held(), past.joined()));
  }

  /** The bound in an era that follows every entry that is given up. It may be in one already. */
  private Trust.Bound afterALoss(Trust.Bound bound, RecoveryPoll poll) throws IOException {
    if (witnesses.holdsNothingYet(peers.group())) {
      return bound;
    }
    List<String> older =
        witnesses.unawareOfEras(poll.answers().stream().map(Standing::id).toList());
    if (!older.isEmpty()) {
      throw new IOException(
          "%s may run an older release, which would go on as if nothing were lost. Upgrade first"
              .formatted(String.join(", ", older)));
    }
    long last =
        witnesses
            .lastEra(peers.group())
            .orElseThrow(() -> new IOException("it waits for " + GroupStatus.METADATA));
    long latestTerm = Math.max(poll.term(), lastKnown().term());
    long first = Era.firstTerm(Math.max(last, Era.of(latestTerm)) + 1);
    return new Trust.Bound(Math.max(first, bound.term()), bound.owed());
  }

  /**
   * Ignores an order for an earlier incarnation, and one that writes off nothing more. Its sender
   * cannot see what this replica's mark or files show to be missing.
   */
  void resume(Message.Resume order) throws IOException {
    if (order.incarnation() == incarnation) {
      Trust.Bound bound = order.bound();
      checkMayForce(bound);
      polled(mayGiveUpEntries(bound, lastPoll) ? afterALoss(bound, lastPoll) : bound);
    }
  }

  private void checkMayForce(Trust.Bound bound) throws IOException {
    if (!past.allowsByForce(bound.owed())) {
      throw new IOException("no replica that answers holds any of the group's data");
    }
  }

  String waitingFor() {
    RecoveryPoll poll = lastPoll;
    if (awaitsConsent && Era.of(floor()) <= Era.of(poll.lastEntry().term())) {
      return GroupStatus.CONSENT;
    }
    if (trust.get() instanceof Trust.Bound bound) {
      boolean offered = poll.answers().stream().anyMatch(a -> a.last().reaches(bound.owed()));
      String from =
          offered || poll.answers().isEmpty() || poll.silent().isEmpty()
              ? "a leader"
              : String.join(" or ", poll.silent());
      return "entries through " + bound.owed().index() + ", from " + from;
    }
    String bystander = awaitedBystander;
    if (bystander != null) {
      return bystander;
    }
    if (!poll.answers().isEmpty()
        && (!poll.roster().known()
            || poll.bound().filter(b -> !past.allows(b.owed())).isPresent())) {
      return "a member that holds the group's data";
    }
    return poll.answers().isEmpty() || poll.silent().isEmpty()
        ? "the other replicas' answers"
        : "an answer from " + String.join(" and ", poll.silent());
  }

  private List<Member> othersThan(Standing own) {
    own.roster().all().forEach(member -> heardOf.putIfAbsent(member.id(), member));
    return heardOf.values().stream().filter(m -> !m.id().equals(own.id())).toList();
  }

  private RecoveryPoll ask(Standing own) throws IOException, InterruptedException {
    var answers = new ArrayList<>(List.of(own));
    var copies = new HashMap<String, Farewell>();
    // An empty node that this one took in would not know that the group has had entries.
    Standing shown = past.leavesBlank(own.last()) ? own.withoutMembers() : own;
    for (Message.Reply reply : peers.callAll(othersThan(own), new Message.Probe(shown, false))) {
      switch (reply) {
        case Message.Report(Standing standing) -> count(standing, answers);
        case Message.ReportWithFarewell(Standing standing, Farewell kept) -> {
          count(standing, answers);
          copies.put(standing.id(), kept);
        }
        case Message.Absent(List<Member> members) -> hearOf(members);
        default -> {}
      }
    }
    Farewell.bound(copies, own).ifPresent(bound -> farewell = bound);
    takeProofUnlessBlank(own);
    var poll = new RecoveryPoll(answers);
    hearOf(poll.roster().all());
    return poll;
  }

  private void count(Standing answer, List<Standing> answers) {
    if (witnesses.hasLeft(peers.group(), answer.id())) {
      hearOf(answer.roster().all());
    } else {
      answers.add(answer);
    }
  }
}
