package dev.forkline.coordinator.pools;

import dev.forkline.coordinator.clock.ClusterClock;
import dev.forkline.coordinator.clock.Pulse;
import dev.forkline.coordinator.peers.Peers;
import dev.forkline.coordinator.pools.GatewayMail.Member;
import dev.forkline.coordinator.pools.GatewayMail.Nothing;
import dev.forkline.coordinator.pools.GatewayMail.Roll;
import dev.forkline.core.state.WorkerId;
import dev.forkline.core.worker.Uplink;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Follows each gateway's rolls, and fetches the whole of one when it has missed a part. */
final class RollReader {
  private static final long ANSWER_MILLIS = 5_000;
  private static final int SILENT_PULSES = Pulse.count(Uplink.POOL_SILENCE_MILLIS);

  /** One life of a gateway. */
  static final class Source {
    final String coordinator;
    private final long life;
    private final Set<WorkerId> members = new HashSet<>();
    private long number;
    private boolean fetching;
    private int silentPulses;
    private volatile long sentAt;
    private volatile long clockOffset;

    private Source(String coordinator, long life) {
      this.coordinator = coordinator;
      this.life = life;
    }

    /** The last reading of its monotonic clock that has reached this node. */
    long clockMillis() {
      return sentAt;
    }

    long clockAtLeastMillis() {
      return ClusterClock.monotonicMillis() + clockOffset;
    }
  }

  private final Peers peers;
  private final PoolTrust trust;
  private final PoolRoster roster;
  private final Map<String, Source> sources = new HashMap<>();

  RollReader(Peers peers, PoolTrust trust, PoolRoster roster) {
    this.peers = peers;
    this.trust = trust;
    this.roster = roster;
    peers.listen(GatewayMail.ROLL, this::read);
  }

  /**
   * Called at every pulse. While this node believes nobody it drops reports, so its leaders must
   * count every worker as lost.
   */
  synchronized void check() {
    if (sources.isEmpty()) {
      return;
    }
    List<String> live = trust.isCurrent() ? peers.live() : List.of();
    for (Source source : List.copyOf(sources.values())) {
      if (++source.silentPulses > SILENT_PULSES || !live.contains(source.coordinator)) {
        drop(source);
      }
    }
  }

  private void drop(Source source) {
    sources.remove(source.coordinator);
    source.members.forEach(worker -> roster.remove(source, worker, true));
  }

  private synchronized void read(String from, Roll roll) {
    if (!trust.isCurrent()) {
      return;
    }
    Source before = sources.get(from);
    if (before != null && before.life != roll.life()) {
      drop(before);
    }
    Source source = sources.computeIfAbsent(from, _ -> new Source(from, roll.life()));
    source.silentPulses = 0;
    source.sentAt = roll.sentAt();
    source.clockOffset = roll.sentAt() - ClusterClock.monotonicMillis();
    if (roll.hasChanges() && roll.number() == source.number + 1) {
      apply(source, roll, roll.gone(), roll.shed());
    } else if (roll.number() > source.number && !source.fetching) {
      source.fetching = true;
      peers
          .ask(from, GatewayMail.WHOLE_ROLL, new Nothing(), ANSWER_MILLIS)
          .whenComplete((whole, _) -> fetched(source, whole));
    }
  }

  private synchronized void fetched(Source source, @Nullable Roll whole) {
    source.fetching = false;
    if (whole != null
        && source.equals(sources.get(source.coordinator))
        && whole.life() == source.life
        && whole.number() > source.number) {
      var gone = new HashSet<>(source.members);
      whole.linked().forEach(member -> gone.remove(member.id()));
      apply(source, whole, gone, true);
    }
  }

  private void apply(Source source, Roll roll, Collection<WorkerId> gone, boolean shed) {
    source.number = roll.number();
    for (Member member : roll.linked()) {
      source.members.add(member.id());
      roster.put(source, member);
    }
    for (WorkerId worker : gone) {
      if (source.members.remove(worker)) {
        roster.remove(source, worker, shed);
      }
    }
  }
}
