package dev.forkline.transport;

import static java.util.Objects.requireNonNull;

import dev.forkline.core.room.ByteBudget;
import dev.forkline.core.state.PoolId;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The parcels that one end of a link has been offered. Only the link's thread uses it. */
final class IncomingParcels {
  private static final class Arrival {
    final ByteBudget.Reservation portion;
    final int maxBytes;
    final Runnable go;
    volatile boolean accepted;
    @Nullable ByteBuf message;

    Arrival(ByteBudget.Reservation portion, int maxBytes, Runnable go) {
      this.maxBytes = maxBytes;
      this.portion = portion;
      this.go = go;
    }

    synchronized void accept() {
      if (!accepted) {
        accepted = true;
        go.run();
      }
    }
  }

  private final Link link;
  private final Link.Handler handler;
  private final Consumer<Signal> signals;
  private final Map<Long, Arrival> arrivals = new HashMap<>();

  /** {@code signals} is called from any thread. */
  IncomingParcels(Link link, Link.Handler handler, Consumer<Signal> signals) {
    this.link = link;
    this.handler = handler;
    this.signals = signals;
  }

  void offered(Signal.Offer offer) {
    ByteBudget.Line line = offer.line();
    int maxBytes = Link.MAX_MESSAGE_BYTES;
    PoolId pool = link.peer().pool();
    if (pool != null) {
      if (offer.bytes() < ByteBudget.SMALL_BYTES
          || offer.bytes() > PoolSocket.MAX_PARCEL_BYTES
          || arrivals.containsKey(offer.id())) {
        throw new IllegalArgumentException("it offers what it may not send");
      }
      // Whatever it says, it gets only its own namespace's share.
      line =
          new ByteBudget.Line(pool.namespace(), pool.name() + (line.ofWrites() ? " writes" : ""));
      maxBytes = offer.bytes() + PoolSocket.MAX_WRAPPING_BYTES;
    }
    ByteBudget.Reservation portion = handler.room(link).portion(line);
    var arrival = new Arrival(portion, maxBytes, () -> signals.accept(new Signal.Go(offer.id())));
    arrivals.put(offer.id(), arrival);
    if (portion.growTo(offer.bytes(), arrival::accept)) {
      arrival.accept();
    }
  }

  void received(Signal.Piece piece) {
    Arrival arrival = requireNonNull(arrivals.get(piece.id()), "it sends what it did not offer");
    if (arrival.message == null) {
      if (!arrival.accepted || piece.wholeBytes() > arrival.maxBytes) {
        throw new IllegalArgumentException("it sends " + piece.wholeBytes() + " bytes at once");
      }
      arrival.portion.resize(piece.wholeBytes());
      arrival.message = Unpooled.wrappedBuffer(new byte[piece.wholeBytes()]).clear();
    }
    if (!arrival.message.writeBytes(piece.part()).isWritable()) {
      // It stays listed until then, so that a handler which throws leaves no room taken.
      handler.received(link, arrival.message.array(), arrival.portion);
      arrivals.remove(piece.id());
    }
  }

  /**
   * The sender has fallen silent. If it keeps others out of the room, its parcels stop counting,
   * and may all come when it wakes. It never offers more than a few at a time, unless it is a
   * pool's worker.
   */
  void letOthersIn() {
    if (link.peer().pool() == null
        && arrivals.values().stream().anyMatch(arrival -> arrival.accepted)) {
      arrivals.values().forEach(arrival -> arrival.portion.close());
      arrivals.values().forEach(Arrival::accept);
    }
  }

  /** The link has closed. */
  void dropAll() {
    arrivals.values().forEach(arrival -> arrival.portion.close());
    arrivals.clear();
  }
}
