package dev.forkline.coordinator.pools;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.forkline.coordinator.clock.Pulse;
import dev.forkline.coordinator.peers.PeerQuestion;
import dev.forkline.coordinator.peers.Peers;
import dev.forkline.coordinator.peers.UnavailableException;
import dev.forkline.coordinator.pools.GatewayMail.Nothing;
import dev.forkline.coordinator.pools.GatewayMail.Order;
import dev.forkline.coordinator.pools.GatewayMail.Probe;
import dev.forkline.coordinator.pools.GatewayMail.Report;
import dev.forkline.coordinator.workers.PoolReach;
import dev.forkline.coordinator.workers.WorkerPool;
import dev.forkline.core.port.WorkerGroup;
import dev.forkline.core.protocol.FromWorker;
import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.protocol.ToWorker;
import dev.forkline.core.protocol.ToolCall;
import dev.forkline.core.room.ByteBudget;
import dev.forkline.core.state.CallId;
import dev.forkline.core.state.PoolId;
import dev.forkline.core.state.WorkerId;
import dev.forkline.core.worker.Downlink;
import dev.forkline.core.worker.OrderPacker;
import dev.forkline.core.worker.Uplink;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;

/** Takes this node's orders to the gateways of pools' workers, and their reports to its leaders. */
final class GatewayRelay implements PoolReach {
  private static final long LARGE_ORDER_MILLIS = 30_000;

  /** Before the leader hears of an order that did not leave, or it would ask again at once. */
  private static final Executor SOON =
      CompletableFuture.delayedExecutor(Pulse.MILLIS, MILLISECONDS);

  private record Attempt(WorkerId worker, CallId call) {}

  private final Peers peers;
  private final PoolTrust trust;
  private final PoolRoster roster;
  private final WorkerPool.Listener leaders;
  private final Map<CallId, CompletableFuture<?>> waiting = new ConcurrentHashMap<>();

  /** The last look at each open write that a gateway has been sent, and may not have sent on. */
  private final Map<Attempt, BooleanSupplier> passedOn = new ConcurrentHashMap<>();

  GatewayRelay(Peers peers, PoolTrust trust, PoolRoster roster, WorkerPool.Listener leaders) {
    this.peers = peers;
    this.trust = trust;
    this.roster = roster;
    this.leaders = leaders;
    peers.listen(GatewayMail.REPORT, (_, report) -> take(report));
    peers.answer(GatewayMail.LARGE_REPORT, this::takeLarge);
  }

  @Override
  public WorkerGroup group(PoolId pool) {
    return roster.group(pool);
  }

  @Override
  public boolean isBelieved(WorkerId worker) {
    return trust.believes(worker);
  }

  @Override
  public void send(WorkerId worker, ToWorker order, BooleanSupplier mayLeave) {
    switch (order) {
      case ToWorker.Release release -> release(worker, release, mayLeave);
      // One that overtook its write would stop that from ever being sent.
      case ToWorker.Inquire inquiry -> sendBehind(inquiry.call(), worker, inquiry);
      case ToWorker.Read read when mayBeLarge(read.call()) -> readLarge(worker, read);
      default -> advise(worker, OrderPacker.packAlone(order));
    }
  }

  @Override
  public void advise(WorkerId worker, Downlink message) {
    String gateway = roster.gatewayOf(worker);
    if (gateway != null) {
      peers.send(gateway, GatewayMail.ORDER, new Order(worker, message, 0));
    }
  }

  /**
   * A site that has been cut off seems linked for some seconds, and a write that was sent to it
   * then would be in doubt. So each waits here until its worker is heard.
   */
  private void release(WorkerId worker, ToWorker.Release release, BooleanSupplier mayLeave) {
    CallId call = release.call().id();
    CompletableFuture<?> gone =
        ask(worker, GatewayMail.PROBE, new Probe(worker), Uplink.POOL_SILENCE_MILLIS)
            .handle(
                (_, failure) ->
                    passOn(worker, release, () -> failure == null && mayLeave.getAsBoolean()))
            .thenCompose(passed -> passed);
    waiting.put(call, gone);
    gone.whenComplete((_, _) -> waiting.remove(call));
  }

  /** Completes once no later order can overtake it. */
  private CompletableFuture<Nothing> passOn(
      WorkerId worker, ToWorker.Release release, BooleanSupplier mayLeave) {
    String gateway = roster.gatewayOf(worker);
    var order = new Order(worker, OrderPacker.packAlone(release), trust.holdsMark());
    if (gateway == null || !mayLeave.getAsBoolean()) {
      reportSoon(
          worker,
          new FromWorker.WriteEnded(
              release.call().id(), release.write(), new Outcome.NotSent(), 0));
      return completedFuture(new Nothing());
    }
    passedOn.put(new Attempt(worker, release.call().id()), mayLeave);
    if (mayBeLarge(release.call())) {
      return peers.ask(gateway, GatewayMail.LARGE_ORDER, order, Uplink.POOL_SILENCE_MILLIS);
    }
    peers.send(gateway, GatewayMail.ORDER, order);
    return completedFuture(new Nothing());
  }

  /** Called at every pulse. A gateway knows of no cancel, so it is told what must not leave. */
  void check() {
    passedOn.forEach(
        (attempt, mayLeave) -> {
          if (roster.gatewayOf(attempt.worker()) == null) {
            passedOn.remove(attempt);
          } else if (!mayLeave.getAsBoolean()) {
            passedOn.remove(attempt);
            sendBehind(
                attempt.call(), attempt.worker(), new ToWorker.Forget(List.of(attempt.call())));
          }
        });
  }

  private void sendBehind(CallId write, WorkerId worker, ToWorker order) {
    waiting
        .getOrDefault(write, completedFuture(new Nothing()))
        .whenComplete((_, _) -> advise(worker, OrderPacker.packAlone(order)));
  }

  private static boolean mayBeLarge(ToolCall call) {
    return call.args().size() + call.tool().size() > ByteBudget.SMALL_BYTES / 2;
  }

  private void readLarge(WorkerId worker, ToWorker.Read read) {
    var order = new Order(worker, OrderPacker.packAlone(read), 0);
    CallId call = read.call().id();
    ask(worker, GatewayMail.LARGE_ORDER, order, LARGE_ORDER_MILLIS)
        .whenComplete(
            (_, failure) -> {
              if (failure != null) {
                reportSoon(worker, new FromWorker.ReadEnded(call, new Outcome.NotSent(), 0));
              }
            });
  }

  private <Q> CompletableFuture<Nothing> ask(
      WorkerId worker, PeerQuestion<Q, Nothing> question, Q content, long millis) {
    String gateway = roster.gatewayOf(worker);
    return gateway == null
        ? failedFuture(new UnavailableException("The worker has no link."))
        : peers.ask(gateway, question, content, millis);
  }

  private void reportSoon(WorkerId worker, FromWorker report) {
    SOON.execute(() -> leaders.reported(worker, report));
  }

  private void stopWatching(Report report) {
    if (report.message() instanceof Uplink.Report(FromWorker.WriteEnded ended)) {
      passedOn.remove(new Attempt(report.worker(), ended.call()));
    }
  }

  private void take(Report report) {
    stopWatching(report);
    switch (report.message()) {
      case Uplink.Report(var message) -> leaders.reported(report.worker(), message);
      case Uplink.Fingerprint fingerprint -> leaders.digested(report.worker(), fingerprint);
      default -> throw new IllegalArgumentException("a gateway passes on nothing else");
    }
  }

  private CompletableFuture<Nothing> takeLarge(Report report) {
    stopWatching(report);
    var done = new CompletableFuture<Nothing>();
    leaders.reported(
        report.worker(),
        ((Uplink.Report) report.message()).message(),
        requireNonNull(report.worker().pool()).namespace(),
        () -> done.complete(new Nothing()));
    return done;
  }
}
