package dev.forkline.replication.host;

import static java.util.stream.Collectors.partitioningBy;

import dev.forkline.replication.GroupStatus.Role;
import dev.forkline.replication.Member;
import dev.forkline.replication.Witnesses;
import dev.forkline.replication.ratis.Engine;
import dev.forkline.replication.recovery.Roster;
import dev.forkline.replication.recovery.Trust;
import dev.forkline.replication.wire.Message;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Stands for election without waiting for Ratis's timer, which sleeps for a whole time-out between
 * its looks and so may take more than two. The election itself is an ordinary one.
 */
final class EarlyElection {
  private EarlyElection() {}

  /**
   * Ratis skips the pre-vote when it is told to stand, so that is held here. A member grants it
   * only if it has not heard the leader for a time-out either. Unless {@code needsConsent}, that
   * refusal is passed over, and the question only shows whether a rival is standing.
   */
  static void against(
      String leader,
      String self,
      boolean needsConsent,
      TrustFilter trustFilter,
      Witnesses witnesses)
      throws IOException {
    Engine engine = trustFilter.engine();
    if (!(trustFilter.trust() instanceof Trust.Whole) || !follows(engine, leader)) {
      return;
    }
    long term = engine.term();
    Roster roster = engine.roster();
    Set<String> willing = new HashSet<>(Set.of(self));
    Voting voting = trustFilter.voting();
    // One that does not answer holds the rest up, so those that are heard come first.
    for (Member voter : heardFirst(roster, witnesses)) {
      if (voter.id().equals(self)
          || voter.id().equals(leader)
          || roster.quorum(willing::contains)) {
        continue;
      }
      Message.Ballot ballot = askForPreVote(voter, trustFilter);
      boolean consents = ballot != null && ballot.granted();
      // Ratis consents even while it stands itself, in a later term.
      if ((ballot != null && ballot.term() > term) || (!consents && voting.givesWay(term + 1))) {
        return;
      }
      if (consents || !needsConsent) {
        willing.add(voter.id());
      }
    }
    // Ratis's own timer may have made it forget the leader while the answers were on their way.
    boolean hasNoOther =
        follows(engine, leader) || (engine.leader() == null && engine.term() == term);
    if (roster.includes(self) && roster.quorum(willing::contains) && hasNoOther) {
      trustFilter.onTakeOver(new Message.TakeOver(engine.orderToStand(leader)));
    }
  }

  private static boolean follows(Engine engine, String leader) {
    return engine.role() == Role.FOLLOWER && leader.equals(engine.leader());
  }

  private static List<Member> heardFirst(Roster roster, Witnesses witnesses) {
    Map<Boolean, List<Member>> byHeard =
        roster.all().stream().collect(partitioningBy(member -> witnesses.hears(member.id())));
    return Stream.of(true, false).map(byHeard::get).flatMap(List::stream).toList();
  }

  private static Message.@Nullable Ballot askForPreVote(Member voter, TrustFilter trustFilter) {
    try {
      return trustFilter.voting().askForVote(voter, trustFilter.engine().preVote(voter.id()));
    } catch (IOException unreachable) {
      return null;
    }
  }
}
