package dev.forkline.coordinator.workers;

import dev.forkline.coordinator.clock.Pulse;
import dev.forkline.core.codec.Codec;
import dev.forkline.core.protocol.FromWorker;
import dev.forkline.core.protocol.ToWorker;
import dev.forkline.core.state.WorkerId;
import dev.forkline.core.worker.Downlink;
import dev.forkline.core.worker.OrderPacker;
import dev.forkline.core.worker.Uplink;
import dev.forkline.transport.Link;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;

/** One worker over one link, and what its heartbeats say. */
final class WorkerLink {
  private static final int SILENT_PULSES = Pulse.count(Uplink.SILENCE_MILLIS);

  final Link link;
  final WorkerId id;
  final LargeOrders largeOrders;
  private final OrderPacker packer = new OrderPacker();
  final CallsPerBeat callsPerBeat = new CallsPerBeat();
  private final AtomicInteger silentPulses = new AtomicInteger();

  /** The calls that it last reported open for all coordinators, plus those given to it since. */
  final AtomicInteger load = new AtomicInteger();

  volatile Uplink.Heartbeat heartbeat = new Uplink.Heartbeat(0, false, 0, null);
  volatile long heartbeatAt;
  volatile boolean up;

  /** Of its last heartbeat, on its own clock, so that a pause of this node does not count. */
  volatile long lateMillis;

  /** {@code leaders} gets what this node reports in the worker's place. */
  WorkerLink(Link link, BiConsumer<WorkerId, FromWorker> leaders) {
    this.link = link;
    id = new WorkerId(link.peer().id(), link.peer().incarnation(), link.peer().token());
    largeOrders = new LargeOrders(link, report -> leaders.accept(id, report));
  }

  void order(ToWorker order, BooleanSupplier mayLeave) {
    if (order instanceof ToWorker.Forget) {
      // Among hundreds of workers each names about one call, and nobody waits for it.
      link.sendWithNext(Codec.encode(new Downlink.Order(order)));

    } else if (!largeOrders.take(order, mayLeave)) {
      synchronized (packer) {
        send(packer.pack(order), mayLeave);
      }
    }
  }

  private void send(Downlink order, BooleanSupplier mayLeave) {
    link.send(
        Codec.encode(order),
        bytes -> mayLeave.getAsBoolean() ? bytes : Codec.encode(order.withdrawn()));
  }

  void send(Downlink message) {
    link.send(Codec.encode(message));
  }

  void heard() {
    silentPulses.set(0);
  }

  /** Counts a pulse, and says whether that was one too many. */
  boolean fallsSilent() {
    return up && silentPulses.incrementAndGet() > SILENT_PULSES;
  }

  boolean takesCalls() {
    return up && !heartbeat.draining();
  }
}
