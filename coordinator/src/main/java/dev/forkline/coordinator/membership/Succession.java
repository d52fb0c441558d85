package dev.forkline.coordinator.membership;

import dev.forkline.coordinator.clock.Pulse;
import dev.forkline.coordinator.peers.Mesh;
import dev.forkline.replication.GroupStatus;
import dev.forkline.replication.Host;
import dev.forkline.replication.Log;
import dev.forkline.replication.Member;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/** Has this node's replicas stand for election as soon as their leader's whole node is quiet. */
public final class Succession {
  /** Two beats missed. The voters wait for an election time-out in any case. */
  private static final int FIRST_PULSE = Pulse.count(2 * Mesh.BEAT_MILLIS);

  /** Heirs take turns, since two that stood at once would split the vote. */
  private static final int PULSES_PER_TURN = 3;

  /** By then Raft has acted by itself, or else the leader is well and only this link is not. */
  private static final int LAST_PULSE = Pulse.count(1_500);

  private final Host host;
  private final Mesh mesh;

  public Succession(Host host, Mesh mesh) {
    this.host = host;
    this.mesh = mesh;
  }

  /** Called at every pulse. */
  public void check() {
    Map<String, Integer> quiet = mesh.quietPulses(FIRST_PULSE, LAST_PULSE);
    if (quiet.isEmpty()) {
      return;
    }
    for (Log log : host.logs()) {
      GroupStatus status = log.status();
      String leader = status.leader();
      if (leader != null && isTurnOf(mesh.self(), status, quiet.getOrDefault(leader, 0))) {
        log.standAgainst(leader);
      }
    }
  }

  static boolean isTurnOf(String self, GroupStatus group, int quietPulses) {
    List<String> heirs =
        group.members().stream().map(Member::id).filter(id -> !id.equals(group.leader())).toList();
    if (quietPulses < FIRST_PULSE || heirs.isEmpty()) {
      return false;
    }
    int turn = (quietPulses - FIRST_PULSE) / PULSES_PER_TURN;
    // One node's shards are often evenly spaced, so their numbers alone would all pick one heir.
    int first = new SplittableRandom(group.group()).nextInt(heirs.size());
    return heirs.get((first + turn) % heirs.size()).equals(self);
  }
}
