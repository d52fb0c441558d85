package dev.forkline.coordinator.pools;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.toSet;

import dev.forkline.coordinator.catalog.Token;
import dev.forkline.coordinator.catalog.TokenTable;
import dev.forkline.coordinator.pools.GatewayMail.Member;
import dev.forkline.coordinator.workers.WorkerPool;
import dev.forkline.core.codec.Formats;
import dev.forkline.core.port.UpgradedWorkers;
import dev.forkline.core.port.WorkerGroup;
import dev.forkline.core.state.PoolId;
import dev.forkline.core.state.WorkerId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Each pool's workers, and the gateway of each, as this node last heard. */
public final class PoolRoster {
  /** For a worker to notice that its gateway has failed, and get past it to another. */
  static final long RETURN_MILLIS = 15_000;

  /** For a worker whose link was closed, as load balancers do, to dial again. */
  static final long REDIAL_MILLIS = 1_000;

  /** Calls that wait for a worker ask more often than this. */
  private static final long WANTED_MILLIS = 2_000;

  /** A worker, as an operator sees it. */
  public record Linked(String id, String gateway, boolean draining) {}

  private record Route(RollReader.Source gateway, Member member) {
    boolean isSameLink(Route other) {
      return gateway.equals(other.gateway) && member.linkedAt() == other.member.linkedAt();
    }
  }

  private static final Comparator<WorkerId> BY_NAME =
      Comparator.comparing(WorkerId::name).thenComparing(WorkerId::incarnation);

  private final PoolTrust trust;
  private final WorkerPool.Listener leaders;
  private final LongSupplier clock;

  /** A worker is at two gateways until the first has noticed that it has left. */
  private final Map<WorkerId, List<Route>> claims = new HashMap<>();

  private final Map<WorkerId, Route> routes = new ConcurrentHashMap<>();
  private final Map<PoolId, List<WorkerId>> pools = new ConcurrentHashMap<>();
  private final Map<PoolId, Long> excusedUntil = new ConcurrentHashMap<>();
  private final Map<PoolId, Long> wantedUntil = new ConcurrentHashMap<>();

  /** The pools that there were when this node last began to hear of any, for a while after. */
  private volatile @Nullable TokenTable unheardOf;

  /** Those whose workers are refused until the backup's tokens are kept. */
  private volatile Set<PoolId> suspended = Set.of();

  private @Nullable TokenTable suspendedBy;
  private long deafAt;
  private volatile boolean deaf = true;

  PoolRoster(PoolTrust trust, WorkerPool.Listener leaders, LongSupplier clock) {
    this.trust = trust;
    this.leaders = leaders;
    this.clock = clock;
  }

  public List<Linked> workersOf(PoolId pool) {
    return pools.getOrDefault(pool, List.of()).stream()
        .filter(trust.tokens()::admits)
        .map(routes::get)
        .filter(Objects::nonNull)
        .map(to -> new Linked(to.member.id().name(), to.gateway.coordinator, to.member.draining()))
        .toList();
  }

  /** The pools that have no worker for a call of this node's leaders. */
  public Set<PoolId> awaited() {
    return Set.copyOf(wantedUntil.keySet());
  }

  /** Whether it has workers, and none that could load a tool with this release's syntax. */
  public boolean awaitsUpgrade(PoolId pool) {
    return new UpgradedWorkers(group(pool)).areAwaited();
  }

  WorkerGroup group(PoolId pool) {
    return new Group(pool);
  }

  @Nullable String gatewayOf(WorkerId worker) {
    Route route = routes.get(worker);
    return route == null ? null : route.gateway.coordinator;
  }

  /** Called at every pulse. */
  void check() {
    long now = clock.getAsLong();
    excusedUntil.values().removeIf(until -> until <= now);
    wantedUntil.values().removeIf(until -> until <= now);
    boolean current = trust.isCurrent();
    if (deaf) {
      deafAt = now;
      unheardOf = trust.tokens();
    } else if (now - deafAt >= RETURN_MILLIS) {
      unheardOf = null;
    }
    noteSuspended(now);
    deaf = !current;
  }

  @SuppressWarnings("ReferenceEquality") // A change makes another table.
  private void noteSuspended(long now) {
    TokenTable tokens = trust.tokens();
    if (tokens != suspendedBy) {
      suspendedBy = tokens;
      suspended.forEach(pool -> excusedUntil.merge(pool, now + RETURN_MILLIS, Math::max));
      suspended =
          tokens.awaitingKeeping().stream()
              .map(Token::pool)
              .filter(Objects::nonNull)
              .collect(toSet());
    }
  }

  synchronized void put(RollReader.Source gateway, Member member) {
    List<Route> all = claims.computeIfAbsent(member.id(), _ -> new ArrayList<>(1));
    all.removeIf(route -> route.gateway.equals(gateway));
    all.add(new Route(gateway, member));
    choose(member.id(), all);
  }

  /** {@code shed} says that the fault is not the worker's, nor its network's. */
  synchronized void remove(RollReader.Source gateway, WorkerId worker, boolean shed) {
    long until = clock.getAsLong() + (shed ? RETURN_MILLIS : REDIAL_MILLIS);
    excusedUntil.merge(requireNonNull(worker.pool()), until, Math::max);
    List<Route> all = requireNonNull(claims.get(worker));
    all.removeIf(route -> route.gateway.equals(gateway));
    choose(worker, all);
  }

  private void choose(WorkerId worker, List<Route> all) {
    Route next =
        all.stream().max(Comparator.comparingLong(route -> route.member.linkedAt())).orElse(null);
    Route before = next == null ? routes.remove(worker) : routes.put(worker, next);
    if (next == null) {
      claims.remove(worker);
    }
    if (before == null || next == null) {
      pools.compute(requireNonNull(worker.pool()), (_, old) -> changed(old, worker, next != null));
    } else if (before.isSameLink(next)) {
      return;
    }
    if (before != null) {
      leaders.lost(worker); // Even if it has another link, since messages may be lost.
    }
    if (next != null) {
      leaders.joined(worker);
    }
  }

  private static @Nullable List<WorkerId> changed(
      @Nullable List<WorkerId> old, WorkerId worker, boolean joins) {
    var next = new ArrayList<>(requireNonNullElse(old, List.<WorkerId>of()));
    next.remove(worker);
    if (joins) {
      next.add(worker);
      next.sort(BY_NAME);
    }
    return next.isEmpty() ? null : List.copyOf(next);
  }

  private final class Group implements WorkerGroup {
    private final PoolId pool;

    Group(PoolId pool) {
      this.pool = pool;
    }

    @Override
    public @Nullable WorkerId pick() {
      List<WorkerId> all = all();
      int first = all.isEmpty() ? 0 : ThreadLocalRandom.current().nextInt(all.size());
      for (int i = 0; i < all.size(); i++) {
        WorkerId worker = all.get((first + i) % all.size());
        if (takesCalls(worker)) {
          return worker;
        }
      }
      return null;
    }

    @Override
    public List<WorkerId> all() {
      return pools.getOrDefault(pool, List.of());
    }

    @Override
    public boolean takesCalls(WorkerId worker) {
      Route route = routes.get(worker);
      return route != null
          && !route.member.draining()
          && pool.equals(worker.pool())
          && trust.believes(worker);
    }

    @Override
    public boolean hasTaker() {
      boolean found = pick() != null;
      if (!found) {
        noteAwaited();
      }
      return found;
    }

    @Override
    public void noteAwaited() {
      wantedUntil.put(pool, clock.getAsLong() + WANTED_MILLIS);
    }

    @Override
    public long clockMillis(WorkerId worker) {
      Route route = routes.get(worker);
      return route == null ? 0 : route.gateway.clockMillis() + route.member.clockOffset();
    }

    @Override
    public long clockAtLeastMillis(WorkerId worker) {
      Route route = routes.get(worker);
      return route == null ? 0 : route.gateway.clockAtLeastMillis() + route.member.clockOffset();
    }

    @Override
    public boolean stagesCalls(WorkerId worker) {
      Route route = routes.get(worker);
      return route != null
          && route.member.stages() != null
          && trust.catalog().format() >= Formats.SIXTH;
    }

    @Override
    public boolean isCutOff() {
      if (deaf || !trust.isCurrent() || suspended.contains(pool) || trust.isRestoredWithout(pool)) {
        return true;
      }
      TokenTable older = unheardOf;
      return trust.tokens().has(pool)
          && (excusedUntil.containsKey(pool) || (older != null && older.has(pool)));
    }

    /** Only another worker on its machine could tell, and that one's word counts for nothing. */
    @Override
    public boolean hasStopped(WorkerId worker) {
      return false;
    }
  }
}
