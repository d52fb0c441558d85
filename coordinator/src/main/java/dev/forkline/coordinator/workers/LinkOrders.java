package dev.forkline.coordinator.workers;

import dev.forkline.core.protocol.FromWorker;
import dev.forkline.core.protocol.ToWorker;
import dev.forkline.core.worker.Downlink;
import dev.forkline.core.worker.OrderPacker;
import dev.forkline.transport.Link;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** Puts leaders' orders on one worker's link. */
public final class LinkOrders {
  private final Link link;
  private final LargeOrders large;
  private final OrderPacker packer = new OrderPacker();

  /** {@code leaders} gets what this node reports in the worker's place. */
  public LinkOrders(Link link, Consumer<FromWorker> leaders) {
    this.link = link;
    large = new LargeOrders(link, packer, leaders);
  }

  /** A write is withdrawn unless {@code mayLeave} says so when the socket has room for it. */
  public void send(ToWorker order, BooleanSupplier mayLeave) {
    if (large.take(order, mayLeave)) {
      return;
    }
    if (order instanceof ToWorker.Forget) {
      // Among hundreds of workers each names about one call, and nobody waits for it.
      link.sendWithNext(link.encode(new Downlink.Order(order)));
    } else {
      synchronized (packer) {
        Downlink packed = packer.pack(order);
        link.send(
            link.encode(packed),
            bytes -> mayLeave.getAsBoolean() ? bytes : link.encode(packed.withdrawn()));
      }
    }
  }

  /** Due at each heartbeat. */
  public void reportDelays() {
    large.reportDelays();
  }

  /** Of all that the worker has yet to take. */
  public long waitingBytes() {
    return link.waitingBytes() + large.waitingBytes();
  }
}
