package dev.forkline.coordinator.pools;

import static java.util.Objects.requireNonNull;

import dev.forkline.coordinator.catalog.LocalCatalog;
import dev.forkline.coordinator.clock.Pulse;
import dev.forkline.coordinator.memory.MemoryPlan;
import dev.forkline.coordinator.peers.Peers;
import dev.forkline.coordinator.placement.Contact;
import dev.forkline.coordinator.workers.PoolReach;
import dev.forkline.coordinator.workers.WorkerPool;
import dev.forkline.core.state.PoolId;
import dev.forkline.transport.ClusterTokens;
import dev.forkline.transport.PoolSocket;
import dev.forkline.transport.TokenStanding;
import io.netty.channel.Channel;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** One coordinator's part in pools: as a gateway, and for its leaders. */
public final class Pools {
  private static final long SWEEP_MILLIS = 30_000;

  /** The answer to a worker that asks for a link. */
  public sealed interface Entry {
    /** {@code begin} takes over the connection, once that has become a WebSocket. */
    record Admitted(Runnable begin) implements Entry {}

    /** Its token is unknown, and always will be. */
    record Unknown() implements Entry {}

    record NotNow(String why) implements Entry {}
  }

  private final PoolTrust trust;
  private final PoolRoster roster;
  private final RollReader rolls;
  private final GatewaySeats seats;
  private final Gateway gateway;
  private final GatewayRelay relay;
  private final PoolSpread spread;

  /** {@code live} gives the coordinators that are heard from, and {@code clock} is monotonic. */
  public Pools(
      Peers peers,
      Supplier<List<Contact>> live,
      LocalCatalog catalog,
      ClusterTokens tokens,
      WorkerPool.Listener leaders,
      LongSupplier clock) {
    trust = new PoolTrust(catalog);
    roster = new PoolRoster(trust, leaders, clock);
    rolls = new RollReader(peers, trust, roster);
    seats = new GatewaySeats(MemoryPlan.OF_PROCESS.share(MemoryPlan.Budget.POOL_LINKS), clock);
    gateway = new Gateway(peers, trust, tokens, seats, leaders::clusterId, clock);
    relay = new GatewayRelay(peers, trust, roster, leaders);
    spread = new PoolSpread(peers.self(), live, roster::workersOf, clock);
  }

  public PoolReach reach() {
    return relay;
  }

  public PoolRoster roster() {
    return roster;
  }

  public void schedule(Pulse pulse) {
    pulse.every(Pulse.MILLIS, this::check);
    pulse.every(SWEEP_MILLIS, seats::sweep);
    pulse.every(PoolSpread.EVERY_MILLIS, () -> gateway.sendAway(spread::toSendAway));
  }

  void check() {
    roster.check();
    gateway.check();
    rolls.check();
    relay.check();
  }

  /** Judges a connection that names the hash of a token. The handshake will ask for proof. */
  public Entry admit(String hash, Channel connection) {
    if (!gateway.isOpen()) {
      return new Entry.NotNow("This node is stopping, or cannot be sure of the latest tokens.");
    }
    return switch (trust.tokens().standingInPoolOf(hash)) {
      case TokenStanding.Refused.UNKNOWN -> new Entry.Unknown();
      case TokenStanding.Refused.RESTORED ->
          new Entry.NotNow("This token is from a backup, and works after `forkline token keep`.");
      case TokenStanding.Valid token -> seat(hash, token, connection);
    };
  }

  private Entry seat(String hash, TokenStanding.Valid token, Channel connection) {
    PoolId pool = requireNonNull(PoolId.ofToken(token.name()));
    if (!seats.take(pool)) {
      return new Entry.NotNow("This node takes no more links of this pool just now.");
    }
    connection.closeFuture().addListener(_ -> seats.leave(pool));
    return new Entry.Admitted(() -> PoolSocket.accept(connection, hash, token, gateway));
  }

  /** Sends the workers that are linked here to other coordinators. */
  public void handOff() {
    gateway.stop();
  }
}
