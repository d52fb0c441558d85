package dev.forkline.replication.host;

import dev.forkline.replication.CorruptSnapshotException;
import dev.forkline.replication.Member;
import dev.forkline.replication.Witnesses;
import dev.forkline.replication.disk.LogTip;
import dev.forkline.replication.recovery.Past;
import dev.forkline.replication.recovery.Standing;
import dev.forkline.replication.wire.Message;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Judges files that name their own node as the group's only member. Ratis would elect such a
 * replica without asking anyone, so this comes before Ratis starts.
 */
record SoleMemberCheck(String self, GroupCalls peers, Witnesses witnesses, LogTip tip, Past past) {
  /** The questions come before the replica has started. */
  static final long NO_INCARNATION = 0;

  /**
   * What the replica must still wait for; null if it is alone indeed.
   *
   * @throws CorruptSnapshotException if the files are old, to have them set aside
   */
  @Nullable String obstacle(boolean hasSurvived)
      throws CorruptSnapshotException, InterruptedException {
    if (!tip.last().reaches(past.joined()) || !past.allows(tip.last())) {
      throw outgrown();
    }
    return switch (hasSurvived
        ? witnesses.afterALoss(peers.group())
        : witnesses.of(peers.group())) {
      case Witnesses.Unknown(String waitingFor) -> waitingFor;
      case Witnesses.Grown() -> throw outgrown();
      case Witnesses.Ask(List<Member> nodes) -> ask(nodes);
    };
  }

  private @Nullable String ask(List<Member> nodes)
      throws CorruptSnapshotException, InterruptedException {
    var own =
        new Standing(
            self, NO_INCARNATION, false, false, tip.last().term(), tip.last(), tip.roster());
    String obstacle = null;
    for (Member node : nodes) {
      List<Message.Reply> reply = peers.callAll(List.of(node), new Message.Probe(own, false));
      if (reply.isEmpty()) {
        obstacle = "an answer from " + node.id();
      } else if (reply.getFirst() instanceof Message.Reporting other
          && !tip.last().reaches(other.standing().last())
          && !other.standing().roster().isOnly(self)) {
        throw outgrown();
      }
    }
    return obstacle;
  }

  private static CorruptSnapshotException outgrown() {
    return new CorruptSnapshotException("its files are from before it had other members", null);
  }
}
