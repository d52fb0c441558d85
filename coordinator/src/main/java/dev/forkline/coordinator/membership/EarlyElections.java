package dev.forkline.coordinator.membership;

import dev.forkline.coordinator.clock.Pulse;
import dev.forkline.coordinator.health.DiskSpeeds;
import dev.forkline.coordinator.peers.Mesh;
import dev.forkline.replication.GroupStatus;
import dev.forkline.replication.Host;
import dev.forkline.replication.Log;
import dev.forkline.replication.Member;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;

/** Has this node's replicas stand for election as soon as their leader's whole node is quiet. */
public final class EarlyElections {
  /** Two beats missed. The voters wait for an election time-out in any case. */
  private static final int FIRST_PULSE = Pulse.count(2 * Mesh.BEAT_MILLIS);

  /** Heirs take turns, since two that stood at once would split the vote. */
  private static final int PULSES_PER_TURN = 3;

  /**
   * A leader that no coordinator has heard for this long gets no request. If Raft still hears it,
   * it is starved or half cut off, and cannot be counted on to step down.
   */
  private static final int OVERTHROW_PULSE = Pulse.count(1_200);

  /** A node that has just started is still dialling the others. */
  private static final int DIALLING_PULSES = Pulse.count(2_500);

  private static final int LOOK_EVERY_PULSES = Pulse.count(500);

  private final Host host;
  private final Mesh mesh;
  private final DiskSpeeds disks;

  private final Map<String, Long> unheardSince = new HashMap<>();
  private long pulse;

  public EarlyElections(Host host, Mesh mesh, DiskSpeeds disks) {
    this.disks = disks;
    this.host = host;
    this.mesh = mesh;
  }

  /** Called at every pulse. */
  public void check() {
    Map<String, Integer> quiet = quietPulses();
    if (quiet.isEmpty()) {
      return;
    }
    List<String> heard = mesh.live().stream().filter(id -> !quiet.containsKey(id)).toList();
    // A lost region takes heirs with it, whose turns would pass unused.
    var order =
        Comparator.<String, Boolean>comparing(quiet::containsKey)
            .thenComparing(mesh::leadRank)
            .thenComparing(disks.quickestFirst(heard));
    for (Log log : host.logs()) {
      GroupStatus status = log.status();
      String leader = status.leader();
      int pulses = leader == null ? 0 : quiet.getOrDefault(leader, 0);
      if (leader == null || !isTurnOf(mesh.self(), status, pulses, order)) {
        continue;
      }
      if (pulses < OVERTHROW_PULSE) {
        log.standAgainst(leader);
      } else if (hearsMajority(status, mesh.live(), quiet.keySet())) {
        log.overthrow(leader);
      }
    }
  }

  /** The mesh knows only those that it has heard, so a leader that it never has is counted here. */
  private Map<String, Integer> quietPulses() {
    var quiet = new HashMap<>(mesh.quietPulses(0));
    if (pulse++ % LOOK_EVERY_PULSES == 0) {
      for (Log log : host.logs()) {
        String leader = log.status().leader();
        if (leader != null && !leader.equals(mesh.self())) {
          unheardSince.putIfAbsent(leader, pulse);
        }
      }
    }
    unheardSince.keySet().removeAll(quiet.keySet());
    unheardSince.forEach(
        (id, since) ->
            quiet.put(id, Math.clamp(pulse - since - DIALLING_PULSES, 0, Integer.MAX_VALUE)));
    quiet.values().removeIf(pulses -> pulses < FIRST_PULSE);
    return quiet;
  }

  static boolean hearsMajority(GroupStatus group, List<String> live, Set<String> quiet) {
    long heard =
        group.members().stream()
            .map(Member::id)
            .filter(id -> live.contains(id) && !quiet.contains(id))
            .count();
    return 2 * heard > group.members().size();
  }

  /** Every heir gets a turn, since the last in {@code order} may have the only log that can win. */
  static boolean isTurnOf(
      String self, GroupStatus group, int quietPulses, Comparator<String> order) {
    var heirs = new ArrayList<>(group.members().stream().map(Member::id).toList());
    heirs.remove(group.leader());
    if (quietPulses < FIRST_PULSE || heirs.isEmpty()) {
      return false;
    }
    int turn = (quietPulses - FIRST_PULSE) / PULSES_PER_TURN;
    // One node's shards are often evenly spaced, so their numbers alone would all pick one heir.
    Collections.rotate(heirs, -new SplittableRandom(group.group()).nextInt(heirs.size()));
    heirs.sort(order);
    return heirs.get(turn % heirs.size()).equals(self);
  }
}
