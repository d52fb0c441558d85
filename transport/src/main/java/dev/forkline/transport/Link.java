package dev.forkline.transport;

import dev.forkline.core.codec.Codec;
import dev.forkline.core.codec.Formats;
import dev.forkline.core.room.ByteBudget;
import java.util.function.UnaryOperator;

/** One authenticated connection. Once closed it stays closed: a redial makes a new link. */
public interface Link {
  int MAX_MESSAGE_BYTES = 256 << 20;

  Peer peer();

  /** The format to send in: the one that this node knows its cluster to have reached. */
  default int format() {
    return Formats.OLDEST_LINKED;
  }

  default byte[] encode(Object record) {
    return Codec.encode(record, format());
  }

  /**
   * Queues a message, from any thread, without blocking. The array must not be empty, and must not
   * change afterwards. A closed link drops it. So does one whose peer has fallen too far behind,
   * which then closes.
   */
  void send(byte[] message);

  /**
   * Like {@link #send(byte[])}, but what leaves is what {@code lastLook} makes of it. That is
   * called on the link's thread, once the socket has room for the message.
   */
  default void send(byte[] message, UnaryOperator<byte[]> lastLook) {
    send(lastLook.apply(message));
  }

  /**
   * Like {@link #send(byte[])}, but it waits to share a packet with the next message, for 2 s at
   * most.
   */
  void sendWithNext(byte[] message);

  /** Like {@link #send(byte[])}, but any message that is sent later may overtake it. */
  default void send(Parcel parcel) {
    send(parcel.content().get());
    parcel.onGone().run();
  }

  /** Of the messages that are queued and have not left, apart from parcels. */
  default long waitingBytes() {
    return 0;
  }

  /** Whether plain messages of some kilobytes could hold up the others for seconds. */
  default boolean mayBeSlow() {
    return false;
  }

  /**
   * Whether a slow line has all that it can carry soon, so that what can wait should be a parcel.
   */
  default boolean isBackedUp() {
    return false;
  }

  boolean isOpen();

  void close();

  /**
   * Hears of links. One link's calls come in order on one network thread, so they must not block.
   * An exception closes the link.
   */
  interface Handler {
    void opened(Link link);

    void received(Link link, byte[] message);

    /** A message has come, or a part of one. */
    default void heard(Link link) {}

    /** Where the parcels that this link offers wait to be let in. */
    default ByteBudget room(Link link) {
      return ByteBudget.unlimited();
    }

    /** An offered parcel has come. Closing its portion lets others in. */
    default void received(Link link, byte[] message, ByteBudget.Reservation portion) {
      try (portion) {
        received(link, message);
      }
    }

    /** Comes once for each link that opened, but maybe after its successor has opened. */
    void closed(Link link);
  }
}
