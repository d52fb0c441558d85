package dev.forkline.replication.host;

import dev.forkline.replication.GroupStatus.Role;
import dev.forkline.replication.Member;
import dev.forkline.replication.ratis.Engine;
import dev.forkline.replication.recovery.Roster;
import dev.forkline.replication.recovery.Trust;
import dev.forkline.replication.wire.Message;
import java.io.IOException;
import java.util.HashSet;
import java.util.Set;

/**
 * Stands for election without waiting for Ratis's timer, which sleeps for a whole time-out between
 * its looks and so may take more than two. The election itself is an ordinary one.
 */
final class EarlyElection {
  private EarlyElection() {}

  /**
   * Ratis skips the pre-vote when it is told to stand, so that is held here if {@code asksFirst}. A
   * member grants it only if it has not heard the leader for a time-out either.
   */
  static void against(String leader, String self, boolean asksFirst, TrustFilter trustFilter)
      throws IOException {
    Engine engine = trustFilter.engine();
    if (!(trustFilter.trust() instanceof Trust.Whole) || !follows(engine, leader)) {
      return;
    }
    long term = engine.term();
    Roster roster = engine.roster();
    Set<String> willing = new HashSet<>(Set.of(self));
    for (Member voter : roster.all()) {
      boolean asked = !voter.id().equals(self) && !voter.id().equals(leader);
      if (asked
          && !roster.quorum(willing::contains)
          && (!asksFirst || wouldVote(voter, trustFilter))) {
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

  private static boolean wouldVote(Member voter, TrustFilter trustFilter) {
    try {
      return trustFilter
          .voting()
          .askForVote(voter, trustFilter.engine().preVote(voter.id()))
          .granted();
    } catch (IOException unreachable) {
      return false;
    }
  }
}
