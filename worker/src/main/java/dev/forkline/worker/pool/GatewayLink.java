package dev.forkline.worker.pool;

import dev.forkline.core.codec.Formats;
import dev.forkline.core.room.ByteBudget;
import dev.forkline.transport.Link;
import dev.forkline.transport.Parcel;
import dev.forkline.transport.Peer;
import dev.forkline.transport.PoolSocket;

/** Keeps a link within what a gateway takes from a pool's worker. */
record GatewayLink(Link link) implements Link {
  private static final ByteBudget.Line LONG_LISTS = new ByteBudget.Line("", "lists");

  @Override
  public Peer peer() {
    return link.peer();
  }

  /** A gateway reads its own format, and passes on as much as its cluster can read. */
  @Override
  public int format() {
    return Math.min(link.peer().format(), Formats.NEWEST);
  }

  /** Only a list of reads can be too large. Its leader then makes those again. */
  @Override
  public void send(byte[] message) {
    if (message.length <= PoolSocket.MAX_PLAIN_BYTES) {
      link.send(message);
    } else if (message.length <= PoolSocket.MAX_PARCEL_BYTES) {
      link.send(new Parcel(LONG_LISTS, message.length, () -> message, () -> {}));
    }
  }

  @Override
  public void send(Parcel parcel) {
    link.send(parcel);
  }

  @Override
  public void sendWithNext(byte[] message) {
    send(message);
  }

  @Override
  public boolean mayBeSlow() {
    return true;
  }

  @Override
  public boolean isOpen() {
    return link.isOpen();
  }

  @Override
  public void close() {
    link.close();
  }
}
