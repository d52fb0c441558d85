package dev.forkline.coordinator.pools;

import static java.util.Objects.requireNonNull;

import dev.forkline.coordinator.placement.Contact;
import dev.forkline.core.state.PoolId;
import dev.forkline.core.state.WorkerId;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Keeps a pool's workers from all being linked to one region, whose loss would stop its calls until
 * they had noticed. A worker that is sent away dials its next address. It is told none, since a
 * pool's owner alone decides what its workers may reach.
 */
final class PoolSpread {
  static final long EVERY_MILLIS = 1_000;
  static final long FIRST_WAIT_MILLIS = 4_000;

  /** The pool's workers may know no other region. */
  private static final long LONGEST_WAIT_MILLIS = 3_600_000;

  private record Wait(long millis, long until) {}

  private final String self;
  private final Supplier<List<Contact>> live;
  private final Function<PoolId, List<PoolRoster.Linked>> workersOf;
  private final LongSupplier clock;
  private final Map<PoolId, Wait> waits = new HashMap<>();

  /** {@code live} gives the coordinators that are heard from, this one too. */
  PoolSpread(
      String self,
      Supplier<List<Contact>> live,
      Function<PoolId, List<PoolRoster.Linked>> workersOf,
      LongSupplier clock) {
    this.self = self;
    this.live = live;
    this.workersOf = workersOf;
    this.clock = clock;
  }

  /** Of this gateway's idle workers, those that are to go now. Only one thread may ask. */
  List<WorkerId> toSendAway(Collection<WorkerId> idle) {
    Set<String> elsewhere = gatewaysElsewhere();
    if (elsewhere.isEmpty()) {
      waits.clear();
      return List.of();
    }
    waits.keySet().removeIf(pool -> !isCrowded(takersOf(pool), elsewhere));
    return idle.stream().filter(worker -> isDue(worker, elsewhere)).toList();
  }

  /** Every gateway picks the same worker of a pool, so the others stay linked. */
  private boolean isDue(WorkerId worker, Set<String> elsewhere) {
    PoolId pool = requireNonNull(worker.pool());
    List<PoolRoster.Linked> takers = takersOf(pool);
    if (!isCrowded(takers, elsewhere) || !takers.getFirst().id().equals(worker.name())) {
      return false;
    }
    long now = clock.getAsLong();
    Wait wait = waits.get(pool);
    if (wait != null && now < wait.until()) {
      return false;
    }
    long next = wait == null ? FIRST_WAIT_MILLIS : Math.min(2 * wait.millis(), LONGEST_WAIT_MILLIS);
    waits.put(pool, new Wait(next, now + next));
    return wait != null; // Workers that start together get time to link.
  }

  private List<PoolRoster.Linked> takersOf(PoolId pool) {
    return workersOf.apply(pool).stream().filter(it -> !it.draining()).toList();
  }

  private static boolean isCrowded(List<PoolRoster.Linked> takers, Set<String> elsewhere) {
    return takers.size() > 1 && takers.stream().noneMatch(it -> elsewhere.contains(it.gateway()));
  }

  /** A witness is far from every leader, so no worker is sent there. */
  private Set<String> gatewaysElsewhere() {
    List<Contact> all = live.get();
    List<String> own =
        all.stream().filter(it -> it.id().equals(self)).map(Contact::region).toList();
    return all.stream()
        .filter(it -> !it.isWitness() && !own.contains(it.region()))
        .map(Contact::id)
        .collect(Collectors.toSet());
  }
}
