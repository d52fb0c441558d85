package dev.forkline.coordinator.pools;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.forkline.coordinator.clock.Pulse;
import dev.forkline.coordinator.peers.Peers;
import dev.forkline.coordinator.pools.GatewayMail.Member;
import dev.forkline.coordinator.pools.GatewayMail.Roll;
import dev.forkline.core.state.WorkerId;
import dev.forkline.core.worker.Uplink;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Tells every coordinator who is linked here. Only changes travel, so idle workers cost the others
 * nothing, and one that comes and goes without end costs them a message a pulse.
 */
final class GatewayRoll {
  private static final int QUIET_PULSES = Pulse.count(Uplink.HEARTBEAT_MILLIS);

  private final Peers peers;
  private final LongSupplier clock;
  private final long life = ThreadLocalRandom.current().nextLong();
  private final Map<WorkerId, Member> members = new HashMap<>();
  private final Set<WorkerId> changed = new LinkedHashSet<>();
  private long number;
  private int quietPulses;

  GatewayRoll(Peers peers, LongSupplier clock) {
    this.peers = peers;
    this.clock = clock;
    peers.answer(GatewayMail.WHOLE_ROLL, _ -> completedFuture(whole()));
  }

  synchronized void put(Member member) {
    members.put(member.id(), member);
    changed.add(member.id());
  }

  synchronized void remove(WorkerId worker) {
    if (members.remove(worker) != null) {
      changed.add(worker);
    }
  }

  /** Called at every pulse. */
  void publish(boolean shed) {
    Roll roll = next(shed);
    if (roll != null) {
      peers.broadcast(GatewayMail.ROLL, roll);
      peers.send(peers.self(), GatewayMail.ROLL, roll);
    }
  }

  private synchronized @Nullable Roll next(boolean shed) {
    if (changed.isEmpty() && (number == 0 || ++quietPulses < QUIET_PULSES)) {
      return null;
    }
    quietPulses = 0;
    number += changed.isEmpty() ? 0 : 1;
    List<Member> linked = changed.stream().map(members::get).filter(Objects::nonNull).toList();
    List<WorkerId> gone = changed.stream().filter(id -> !members.containsKey(id)).toList();
    changed.clear();
    return new Roll(life, number, clock.getAsLong(), linked, gone, shed);
  }

  /** It may be ahead of its number. The next roll then repeats those changes, to no effect. */
  private synchronized Roll whole() {
    return new Roll(
        life, number, clock.getAsLong(), List.copyOf(members.values()), List.of(), false);
  }
}
