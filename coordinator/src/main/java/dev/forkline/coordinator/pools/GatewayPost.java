package dev.forkline.coordinator.pools;

import static java.util.concurrent.CompletableFuture.failedFuture;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.forkline.coordinator.clock.Pulse;
import dev.forkline.coordinator.peers.PeerQuestion;
import dev.forkline.coordinator.peers.Peers;
import dev.forkline.coordinator.peers.UnavailableException;
import dev.forkline.coordinator.pools.GatewayMail.Nothing;
import dev.forkline.coordinator.pools.GatewayMail.Order;
import dev.forkline.coordinator.workers.WorkerPool;
import dev.forkline.core.protocol.FromWorker;
import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.protocol.ToWorker;
import dev.forkline.core.protocol.ToolCall;
import dev.forkline.core.room.ByteBudget;
import dev.forkline.core.state.WorkerId;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** This node's mail to the gateway of a pool's worker, and its word to leaders if that fails. */
record GatewayPost(Peers peers, PoolRoster roster, WorkerPool.Listener leaders) {
  /** Before the leader hears of an order that did not leave, or it would ask again at once. */
  private static final Executor SOON =
      CompletableFuture.delayedExecutor(Pulse.MILLIS, MILLISECONDS);

  static boolean mayBeLarge(ToolCall call) {
    return call.args().size() + call.tool().size() > ByteBudget.SMALL_BYTES / 2;
  }

  /** Returns false if the worker has no link. */
  boolean send(Order order) {
    String gateway = roster.gatewayOf(order.worker());
    if (gateway != null) {
      peers.send(gateway, GatewayMail.ORDER, order);
    }
    return gateway != null;
  }

  <Q> CompletableFuture<Nothing> ask(
      WorkerId worker, PeerQuestion<Q, Nothing> question, Q content, long millis) {
    String gateway = roster.gatewayOf(worker);
    return gateway == null
        ? failedFuture(new UnavailableException("The worker has no link."))
        : peers.ask(gateway, question, content, millis);
  }

  void reportUnsent(WorkerId worker, ToWorker.Release release) {
    reportSoon(
        worker,
        new FromWorker.WriteEnded(release.call().id(), release.write(), new Outcome.NotSent(), 0));
  }

  void reportSoon(WorkerId worker, FromWorker report) {
    SOON.execute(() -> leaders.reported(worker, report));
  }
}
