package dev.forkline.coordinator.peers;

import dev.forkline.transport.Link;
import dev.forkline.transport.Peer;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/** A link to a coordinator whose frames a third one passes on. */
final class Detour implements Link {
  private final Peer peer;
  private final Consumer<byte[]> wire;
  private final AtomicInteger unheardPulses = new AtomicInteger();
  private final AtomicInteger needlessPulses = new AtomicInteger();
  private long pulses;
  private volatile boolean open = true;

  Detour(Peer peer, Consumer<byte[]> wire) {
    this.peer = peer;
    this.wire = wire;
  }

  /** {@code needed} says that one of the two ends does not hear the other by itself. */
  void heard(boolean needed) {
    unheardPulses.set(0);
    if (needed) {
      needlessPulses.set(0);
    }
  }

  /** Counts a pulse, and says whether the way has just proved to be more than a node's start. */
  boolean hasLasted() {
    return ++pulses == 3L * Neighbour.SILENT_PULSES;
  }

  /** Counts a pulse, and says whether the way has been silent or needless for too long. */
  boolean isOver() {
    return !open
        || unheardPulses.incrementAndGet() >= Neighbour.SILENT_PULSES
        || needlessPulses.incrementAndGet() >= Neighbour.SILENT_PULSES;
  }

  @Override
  public Peer peer() {
    return peer;
  }

  @Override
  public void send(byte[] message) {
    if (open) {
      wire.accept(message);
    }
  }

  @Override
  public void sendWithNext(byte[] message) {
    send(message);
  }

  @Override
  public boolean isOpen() {
    return open;
  }

  @Override
  public void close() {
    open = false;
  }
}
