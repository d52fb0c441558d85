package dev.forkline.replication.host;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.forkline.replication.Witnesses;
import dev.forkline.replication.recovery.RecoveryPoll;
import dev.forkline.replication.recovery.Roster;
import dev.forkline.replication.recovery.Standing;
import dev.forkline.replication.recovery.Trust;
import java.io.IOException;
import java.util.List;
import java.util.Optional;

/** Has a replica go on without members that are not coming back. */
record WriteOff(TrustFilter replica, GroupCalls peers, Witnesses witnesses) {
  /** A forced term reaches the disk only with the replica's next call for votes. */
  private static final long WHOLE_NANOS = SECONDS.toNanos(5);

  private static final long LOOK_MILLIS = 20;

  /** See {@link dev.forkline.replication.Log#forceResume}. */
  void force() throws IOException, InterruptedException {
    ReplicaRecovery recovery = replica.recovery();
    RecoveryPoll poll = recovery.pollToForce(replica::standing);
    Optional<String> partner = poll.lostPartner().filter(id -> !witnesses.hears(id));
    if (partner.isPresent()) {
      var others = Bystanders.of(poll, peers, witnesses);
      if (others.waitingFor() != null) {
        throw new IOException(
            partner.get() + " is silent, and it waits for " + others.waitingFor());
      }
      recovery.hearOf(others.ahead());
      poll = recovery.pollToForce(replica::standing);
    }
    List<String> silent = poll.silent();
    Optional<Trust.Bound> ofMajority = poll.forcedBound();
    Optional<Trust.Bound> ofSurvivor = partner.flatMap(poll::boundWithout);
    recovery.force(poll, ofMajority.or(() -> ofSurvivor).orElseThrow(() -> tooFew(silent)));
    if (ofSurvivor.isPresent()) {
      awaitWhole();
      var _ = goOnAlone();
    }
  }

  private void awaitWhole() throws InterruptedException {
    long due = System.nanoTime() + WHOLE_NANOS;
    while (!(replica.trust() instanceof Trust.Whole) && due - System.nanoTime() > 0) {
      MILLISECONDS.sleep(LOOK_MILLIS);
    }
  }

  /** See {@link dev.forkline.replication.Log#goOnAlone}. */
  boolean goOnAlone() throws IOException, InterruptedException {
    Standing own = replica.standing();
    Roster roster = own.roster();
    if (!roster.includes(own.id()) || witnesses.hasLeft(peers.group(), own.id())) {
      return false;
    }
    var poll = new RecoveryPoll(replica.ask(roster.all()));
    boolean isOnlyBehind = poll.forcedBound().isPresent();
    if (isOnlyBehind
        || roster.quorum(id -> poll.answers().stream().anyMatch(it -> it.id().equals(id)))) {
      return false;
    }
    // A partner that runs could go on too, and nobody votes for a log that is behind its own.
    Optional<String> partner = poll.lostPartner().filter(id -> !witnesses.hears(id));
    if (partner.isEmpty()
        || !poll.answers().stream().allMatch(it -> own.last().reaches(it.last()))
        || mayHaveGoneOnElsewhere(poll)
        || !replica.goOnWithout(partner.get())) {
      throw tooFew(poll.silent());
    }
    return true;
  }

  /** No leader is elected without this replica's vote, unless its partner has written it off. */
  private boolean mayHaveGoneOnElsewhere(RecoveryPoll poll) throws InterruptedException {
    long term = poll.answers().getFirst().last().term();
    var others = Bystanders.of(poll, peers, witnesses);
    return others.waitingFor() != null
        || replica.ask(others.ahead()).stream().anyMatch(it -> it.last().term() > term);
  }

  private static IOException tooFew(List<String> silent) {
    return new IOException(
        silent.isEmpty()
            ? "no replica that answers knows the members"
            : "a majority must answer; silent: " + silent);
  }
}
