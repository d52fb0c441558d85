package dev.forkline.worker.http;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.EventLoop;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/** A worker's HTTP client. Any thread may call it; it works and answers on the worker's own. */
public final class Http {
  private final EventLoop loop;
  private final LongSupplier clock;
  private final Backlogs backlogs = new Backlogs();
  private final Connections connections;
  private final Trickle dialling;

  public Http(Bootstrap bootstrap, EventLoop loop, LongSupplier clock) {
    this.loop = loop;
    this.clock = clock;
    this.dialling = new Trickle(loop);
    this.connections = new Connections(bootstrap.clone(loop), backlogs, loop, clock);
  }

  /** The listener hears once, or twice if a write's reply comes after its time-out. */
  public void send(Order order, Consumer<Ending> listener) {
    Runnable start =
        () -> new Exchange(order, listener, connections, backlogs, loop, clock).start();
    onLoop(
        () -> {
          if (order.write() || connections.hasIdle(order.origin())) {
            start.run();
          } else {
            dialling.execute(start); // By its turn, another read may have left it a connection.
          }
        });
  }

  /** Keeps an unused connection ready for the next few seconds. */
  public void warm(Origin origin) {
    onLoop(() -> connections.warm(origin));
  }

  /** The worker's monotonic clock, in milliseconds. */
  public long now() {
    return clock.getAsLong();
  }

  private void onLoop(Runnable task) {
    if (loop.inEventLoop()) {
      task.run();
    } else {
      loop.execute(task);
    }
  }
}
