package dev.forkline.transport;

import static java.util.Objects.requireNonNull;

import dev.forkline.core.room.Room;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The parcels that one end of a link has been offered. Only the link's thread uses it. */
final class IncomingParcels {
  private static final class Arrival {
    final Room.Portion portion;
    @Nullable ByteBuf message;

    Arrival(Room.Portion portion) {
      this.portion = portion;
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
    Room.Portion portion = handler.room(link).portion(offer.line());
    arrivals.put(offer.id(), new Arrival(portion));
    Runnable go = () -> signals.accept(new Signal.Go(offer.id()));
    if (portion.growTo(offer.bytes(), go)) {
      go.run();
    }
  }

  void received(Signal.Piece piece) {
    Arrival arrival = requireNonNull(arrivals.get(piece.id()), "it sends what it did not offer");
    if (arrival.message == null) {
      if (piece.wholeBytes() > Link.MAX_MESSAGE_BYTES) {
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

  /** The link has closed. */
  void dropAll() {
    arrivals.values().forEach(arrival -> arrival.portion.close());
    arrivals.clear();
  }
}
