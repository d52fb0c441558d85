package dev.forkline.coordinator.pools;

import static java.util.Objects.requireNonNull;

import dev.forkline.coordinator.peers.Peers;
import dev.forkline.coordinator.pools.GatewayMail.Nothing;
import dev.forkline.coordinator.pools.GatewayMail.Order;
import dev.forkline.coordinator.pools.GatewayMail.Report;
import dev.forkline.coordinator.workers.PoolReach;
import dev.forkline.coordinator.workers.WorkerPool;
import dev.forkline.core.port.WorkerGroup;
import dev.forkline.core.protocol.FromWorker;
import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.protocol.ToWorker;
import dev.forkline.core.protocol.ToolCall;
import dev.forkline.core.state.PoolId;
import dev.forkline.core.state.WorkerId;
import dev.forkline.core.worker.Downlink;
import dev.forkline.core.worker.OrderPacker;
import dev.forkline.core.worker.Uplink;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** Takes this node's orders to the gateways of pools' workers, and their reports to its leaders. */
final class GatewayRelay implements PoolReach {
  private static final long LARGE_ORDER_MILLIS = 30_000;

  private final PoolTrust trust;
  private final PoolRoster roster;
  private final WorkerPool.Listener leaders;
  private final GatewayPost post;
  private final UnstagedCalls unstaged;

  GatewayRelay(Peers peers, PoolTrust trust, PoolRoster roster, WorkerPool.Listener leaders) {
    post = new GatewayPost(peers, roster, leaders);
    unstaged = new UnstagedCalls(post, trust, roster);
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
      case ToWorker.Release release -> unstaged.release(worker, release, mayLeave);
      case ToWorker.Inquire inquiry -> unstaged.sendBehind(inquiry.call(), worker, inquiry);
      case ToWorker.Read read -> {
        unstaged.note(worker, read);
        sendPayload(worker, order);
      }
      case ToWorker.StageRead _, ToWorker.StageWrite _ -> sendPayload(worker, order);
      case ToWorker.GoWrite go -> go(worker, go, mayLeave);
      default -> advise(worker, OrderPacker.packAlone(order));
    }
  }

  @Override
  public void advise(WorkerId worker, Downlink message) {
    post.send(new Order(worker, message, 0));
  }

  private void go(WorkerId worker, ToWorker.GoWrite go, BooleanSupplier mayLeave) {
    var order = new Order(worker, OrderPacker.packAlone(go), trust.holdsMark());
    if (!mayLeave.getAsBoolean() || !post.send(order)) {
      post.reportUnsent(worker, go.release());
    }
  }

  /** A staged write that gets lost needs no report, since its gateway will not speak for it. */
  private void sendPayload(WorkerId worker, ToWorker message) {
    var order = new Order(worker, OrderPacker.packAlone(message), 0);
    ToolCall call = requireNonNull(message.payload());
    if (!GatewayPost.mayBeLarge(call)) {
      post.send(order);
      return;
    }
    post.ask(worker, GatewayMail.LARGE_ORDER, order, LARGE_ORDER_MILLIS)
        .whenComplete(
            (_, failure) -> {
              if (failure != null && !(message instanceof ToWorker.StageWrite)) {
                post.reportSoon(
                    worker, new FromWorker.ReadEnded(call.id(), new Outcome.NotSent(), 0));
              }
            });
  }

  /** Called at every pulse. */
  void check() {
    unstaged.check();
  }

  private void take(Report report) {
    switch (report.message()) {
      case Uplink.Report(var message) ->
          leaders.reported(report.worker(), unstaged.judge(report.worker(), message));
      case Uplink.Fingerprint fingerprint -> leaders.digested(report.worker(), fingerprint);
      default -> throw new IllegalArgumentException("a gateway passes on nothing else");
    }
  }

  private CompletableFuture<Nothing> takeLarge(Report report) {

    var done = new CompletableFuture<Nothing>();
    leaders.reported(
        report.worker(),
        unstaged.judge(report.worker(), ((Uplink.Report) report.message()).message()),
        requireNonNull(report.worker().pool()).namespace(),
        () -> done.complete(new Nothing()));
    return done;
  }
}
