package dev.forkline.coordinator.metadata;

import static java.util.Objects.requireNonNullElse;

import dev.forkline.coordinator.catalog.AdminAuthority;
import dev.forkline.coordinator.catalog.CatalogState;
import dev.forkline.coordinator.catalog.Change;
import dev.forkline.coordinator.catalog.Command;
import dev.forkline.coordinator.catalog.NewerChanges;
import dev.forkline.coordinator.catalog.Token;
import dev.forkline.coordinator.catalog.Verdict;
import dev.forkline.coordinator.clock.ClusterClock;
import dev.forkline.coordinator.peers.Seeds;
import dev.forkline.coordinator.placement.Contact;
import dev.forkline.coordinator.placement.Placement;
import dev.forkline.coordinator.placement.PlacementPolicy;
import dev.forkline.coordinator.placement.Topology;
import dev.forkline.core.codec.Formats;
import dev.forkline.core.growth.Growth;
import dev.forkline.core.state.Restore;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * What the metadata leader makes of a proposal.
 *
 * @param update null if nothing changes
 */
record Decision(@Nullable Update update, Verdict verdict) {
  /** For the audit trail. No token can have this name. */
  private static final String BY_EXPIRY = "(expiry)";

  static Decision on(Proposal proposal, Metadata now, Seeds seeds, ClusterClock clock) {
    Topology topology = now.topology();
    Growth growth = topology.growth();
    int needed = topology.copiesNeeded(seeds.addresses().size());
    return switch (proposal) {
      case Proposal.Edit _ when topology.group(Topology.METADATA).copies() < needed ->
          new Decision(
              null,
              new Verdict.Refused(
                  Verdict.Cause.UNAVAILABLE,
                  "The cluster is still forming, and takes no change until %d coordinators can keep it."
                      .formatted(needed)));
      case Proposal.Edit(var command) -> edit(command, now, clock).unlessRefused(command.id(), now);
      case Proposal.Remove(var id, var command) -> remove(id, now).unlessAnswered(command, now);
      case Proposal.Readmit(var id, var command) ->
          reshape(now, topology.readmitting(id)).unlessAnswered(command, now);
      case Proposal.Arrive(int group, long move) -> reshape(now, topology.arrived(group, move));
      case Proposal.Grow(int shards, var command) ->
          grow(shards, now, seeds.mesh().live(), clock).unlessAnswered(command, now);
      case Proposal.Place place -> place(place, now).unlessAnswered(place.command(), now);
      case Proposal.ScheduleBackups(var schedule, var command) ->
          backUp(now, backupsIn(now).with(schedule, clock.now())).unlessAnswered(command, now);
      case Proposal.AdvanceBackups(var before, var after) -> advanceBackups(before, after, now);
      case Proposal.AdvanceGrowth(var before, var after) ->
          reshape(now, before.equals(growth) ? topology.with(after) : topology);
      case Proposal.AbandonGrowth(long first, var why) ->
          reshape(
              now,
              growth != null && growth.firstAttempt() == first
                  ? topology.with(growth.abandoned(why, clock.now()))
                  : topology);
      case Proposal.TreatAsRestored(var eras) ->
          new Decision(
              now.eras().cover(eras)
                  ? null
                  : new Update.TreatedAsRestored(
                      now.eras().and(eras), UUID.randomUUID().toString(), clock.now()),
              new Verdict.Accepted(now.catalog().revision(), false));
      case Proposal.RaiseFormat(int format) ->
          new Decision(
              format > now.format() ? Update.FormatRaised.to(format) : null,
              new Verdict.Accepted(now.catalog().revision(), false));
    };
  }

  /**
   * Takes in the live coordinators that are new or have moved, and starts the moves that are due. A
   * founder that is still alone takes only those that it will ask at its next start.
   */
  static Decision tend(Metadata now, List<Contact> live, List<String> dead, Seeds seeds) {
    Topology next = now.topology();
    next = next.ledBy(seeds.mesh().self(), seeds.addresses().size());
    for (Contact contact : live) {
      boolean welcome =
          !next.removed().contains(contact.id())
              && next.coordinators().size() < Topology.MAX_COORDINATORS
              && (!next.isToSpread() || seeds.name(contact));
      if (welcome || next.coordinators().containsKey(contact.id())) {
        next = next.with(contact.in(now.format()));
      }
    }

    List<String> healthy = live.stream().map(Contact::id).toList();
    next = Placement.withLostGroupsAnew(next, healthy, dead);
    if (now.format() >= Formats.SIXTH) { // An older node would take a copy for the old group.
      next = Placement.withLostUnusedGroupsAnew(next, healthy, dead);
    }
    return reshape(now, Placement.next(next, healthy, dead));
  }

  /** Shards never go back to fewer, so a growth that the group has lost is taken from the nodes. */
  static Decision recallGrowth(Metadata now, @Nullable Topology latest, ClusterClock clock) {
    Topology next = latest == null ? now.topology() : now.topology().withGrowthOf(latest);
    Growth growth = next.growth();
    return reshape(now, growth == null ? next : next.with(growth.afterALoss(clock.now())));
  }

  /** The wall clock of the one machine that ran the restore may have been wrong. */
  static Decision dateRestore(Metadata now, ClusterClock clock) {
    Restore restore = now.catalog().restore();
    boolean setBack = restore != null && restore.isAheadOf(clock.now());
    boolean due = (now.catalog().awaitsRestoreDate() || setBack) && clock.isAgreed();
    return new Decision(
        due ? new Update.RestoreDated(clock.now()) : null,
        new Verdict.Accepted(now.catalog().revision(), false));
  }

  /** Revokes a token that has expired, which ends its workers' links and frees its name. */
  static Decision expireToken(Metadata now, ClusterClock clock) {
    long time = clock.now();
    Token expired = now.catalog().tokenTable().firstExpired(clock.lead().timeOfDay(time));
    var verdict = new Verdict.Accepted(now.catalog().revision(), false);
    if (expired == null || !clock.isAgreed()) {
      return new Decision(null, verdict);
    }
    var revoke = new Change.RevokeToken(expired.name(), null);
    return new Decision(
        new Update.Edited(Command.of(BY_EXPIRY, time, revoke).in(now.format())), verdict);
  }

  private static Decision edit(Command asked, Metadata now, ClusterClock clock) {
    var authority = new AdminAuthority(now.catalog());

    String objection = authority.objection(asked);
    if (objection != null) {
      return new Decision(null, new Verdict.Refused(Verdict.Cause.FORBIDDEN, objection));
    }
    if (now.catalog().mayHaveForgotten(asked, clock.now())) {
      var message = "So much has changed meanwhile that this may have taken effect already.";
      return new Decision(null, new Verdict.Refused(Verdict.Cause.UNAVAILABLE, message));
    }
    // A node that has just started has only its own wall clock to date a command by.
    Command dated = clock.isAgreed() ? asked.dated(clock.now()) : asked;
    Command command = authority.marked(dated);
    CatalogState.Applied applied = now.catalog().apply(command);
    // The node that was asked may be an older one, which has not looked.
    Optional<Verdict> early = NewerChanges.refusal(command, now.format());
    if (early.isPresent()) {
      return new Decision(null, early.get());
    }
    boolean changed = applied.state().revision() != now.catalog().revision();
    return new Decision(changed ? new Update.Edited(command) : null, applied.verdict());
  }

  private static Decision remove(String id, Metadata now) {
    Topology topology = now.topology();
    String objection = topology.objectionToRemoving(id);
    var cause =
        topology.coordinators().containsKey(id) ? Verdict.Cause.CONFLICT : Verdict.Cause.NOT_FOUND;
    return objection == null
        ? reshape(now, topology.removing(id))
        : new Decision(null, new Verdict.Refused(cause, objection));
  }

  private static Decision grow(int to, Metadata now, List<String> live, ClusterClock clock) {
    Topology topology = now.topology();
    Growth last = topology.growth();
    if (to == (last != null && last.isUnderWay() ? last.to() : topology.shards())) {
      return reshape(now, topology);
    }
    String objection = topology.objectionToGrowing(to, live);
    if (objection != null) {
      return new Decision(null, new Verdict.Refused(Verdict.Cause.CONFLICT, objection));
    }
    Growth begun = Growth.begin(last, topology.shards(), to, clock.now());
    return reshape(now, Placement.withGroupsFor(topology, to, live).with(begun));
  }

  private static Decision place(Proposal.Place asked, Metadata now) {
    Topology topology = now.topology();
    var policy =
        new PlacementPolicy(
            requireNonNullElse(asked.leadIn(), topology.policy().leadIn()),
            requireNonNullElse(asked.replicas(), topology.policy().replicas()));
    String objection = topology.objectionToReplicas(policy.replicas());
    return objection == null
        ? reshape(now, topology.with(policy))
        : new Decision(null, new Verdict.Refused(Verdict.Cause.INVALID, objection));
  }

  /** Of rivals that were built on the same backup, only one is accepted, and so may clean. */
  static Decision advanceBackups(BucketBackups before, BucketBackups after, Metadata now) {
    if (backupsIn(now).isAs(before)) {
      return backUp(now, after);
    }
    return backupsIn(now).isAs(after)
        ? reshape(now, now.topology())
        : new Decision(
            null, new Verdict.Refused(Verdict.Cause.CONFLICT, "The backups have moved on."));
  }

  private static BucketBackups backupsIn(Metadata now) {
    return requireNonNullElse(now.backups(), BucketBackups.OFF);
  }

  private static Decision backUp(Metadata now, BucketBackups next) {
    return new Decision(
        next.equals(now.backups()) ? null : new Update.BackupsChanged(next),
        new Verdict.Accepted(now.catalog().revision(), false));
  }

  /** A try can be served after its sender has had another try's answer, and has acted on it. */
  private Decision unlessAnswered(@Nullable String command, Metadata now) {
    if (command == null) {
      return this;
    }
    return now.catalog().hasMade(command)
        ? reshape(now, now.topology())
        : unlessRefused(command, now);
  }

  private Decision unlessRefused(String command, Metadata now) {
    return verdict instanceof Verdict.Accepted && now.catalog().hasRefused(command)
        ? new Decision(null, Verdict.Refused.before())
        : this;
  }

  private static Decision reshape(Metadata now, Topology next) {
    return new Decision(
        next.equals(now.topology()) ? null : new Update.Reshaped(next),
        new Verdict.Accepted(now.catalog().revision(), false));
  }
}
