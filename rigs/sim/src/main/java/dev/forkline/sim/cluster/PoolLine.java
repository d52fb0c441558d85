package dev.forkline.sim.cluster;

import dev.forkline.core.protocol.FromWorker;
import dev.forkline.core.protocol.ToWorker;
import dev.forkline.core.protocol.ToolCall;
import dev.forkline.core.worker.OwedReports;
import dev.forkline.core.worker.WorkerEvent;
import dev.forkline.sim.oracle.LineRules;
import dev.forkline.sim.world.World;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A pool's worker's line, with a bandwidth, and its gateway, with a production {@link OwedReports}.
 * Between the gateway and the leaders lies the cluster's network, with all its faults.
 */
final class PoolLine {
  /** A slow line stays slow for longer than any deadline of an order could double. */
  private static final long SLOW_AFTER_CALM_MILLIS = 180_000;

  /** Every coordinator is this to a pool's worker. */
  private static final String GATEWAY = "the cluster";

  private static final double FAST = 1_000;

  private final Cluster cluster;
  private final World world;
  private final Worker worker;
  private final Consumer<WorkerEvent> events;
  private final LineRules rules;
  private @Nullable OpenLink link;

  PoolLine(Cluster cluster, Worker worker, Consumer<WorkerEvent> events) {
    this.cluster = cluster;
    this.worker = worker;
    this.events = events;
    world = cluster.world;
    rules = cluster.oracle.lineRules(cluster.setting.line() == Setting.Line.SLOW_ALONE);
  }

  /** Closes the link of a worker that has been silent, or opens one. */
  void review() {
    OpenLink before = link;
    if (worker.isInTouch() == (before != null)) {
      return;
    }
    if (before == null) {
      link = new OpenLink();
    } else {
      before.down.close();
      before.up.close();
      link = null;
    }
    boolean linked = before == null;
    world.tell(worker, () -> linked ? "has a link" : "loses its link");
    worker.run(() -> events.accept(new WorkerEvent.LineChanged(linked)));
    // Even a node that was paused throughout learns that messages may be lost.
    for (Coordinator node : cluster.coordinators) {
      node.run(
          () -> {
            if (linked) {
              node.joined(worker.id);
            } else {
              node.lost(worker.id);
            }
          });
    }
  }

  void order(Coordinator from, ToWorker order) {
    cluster.network.send(
        from,
        null,
        () -> {
          OpenLink open = link;
          if (open != null && open.owed.passes(order)) {
            open.order(order);
          }
        });
  }

  /** {@code onGone} runs once it has crossed. */
  void report(FromWorker report, Runnable onGone) {
    OpenLink open = link;
    if (open == null) {
      return;
    }
    int bytes =
        switch (report) {
          case FromWorker.ReadEnded read -> 1 + read.outcome().bytes();
          case FromWorker.WriteEnded write -> write.outcome().bytes();
          default -> 0;
        };
    rules.reported(report);
    open.up.send(
        bytes,
        () -> {
          worker.run(onGone);
          rules.arrived(report);
          tellLeaders(cluster.liars.embellish(worker.id, report));
          open.owed.heard(report);
          open.keepTicking();
        });
  }

  private void tellLeaders(FromWorker report) {
    for (Coordinator node : cluster.coordinators) {
      cluster.network.send(
          null,
          node,
          () ->
              node.withTerms(seat -> seat.hears(report), term -> term.onReport(worker.id, report)));
    }
  }

  private final class OpenLink {
    // An order has some 300 bytes, and a reply 50. They stand for values of any size.
    private final Wire down = wire(0.005, 0.05, 0.3, 2.0);
    private final Wire up = wire(0.002, 0.02, 0.3, FAST);
    private final OwedReports owed = new OwedReports(PoolLine.this::tellLeaders, this::order);
    private boolean ticks;

    private Wire wire(Double... speeds) {
      double slow =
          cluster.setting.line() == Setting.Line.FAST ? FAST : world.dice().among(List.of(speeds));
      return new Wire(
          world,
          () -> world.now() < world.calmAt() + SLOW_AFTER_CALM_MILLIS ? slow : FAST,
          worker::isInTouch);
    }

    void order(ToWorker order) {
      ToolCall payload = order.payload();
      // A list of reads to forget must not pass them.
      int bytes =
          payload != null
              ? payload.args().size() + payload.tool().size()
              : order instanceof ToWorker.Forget ? 1 : 0;
      long queuedAt = world.now();
      rules.ordered(order);
      down.send(
          bytes,
          () -> {
            rules.arrived(order, queuedAt);
            worker.run(() -> worker.obey(GATEWAY, order));
          });
      keepTicking();
    }

    void keepTicking() {
      if (!ticks && !owed.isEmpty()) {
        ticks = true;
        world.after(OwedReports.TICK_MILLIS, this::tick);
      }
    }

    private void tick() {
      ticks = false;
      if (worker.isDead()) {
        review();
      }
      if (equals(link)) {
        owed.tick(worker.isInTouch());
        keepTicking();
      }
    }
  }
}
