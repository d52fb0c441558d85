package dev.forkline.coordinator.pools;

import dev.forkline.core.protocol.FromWorker;
import java.util.function.LongSupplier;

/**
 * What one pool may cost one gateway, and through it the leaders. It outlasts the pool's links, so
 * that dialling again gains nothing. Thread-safe.
 */
final class PoolAccount {
  static final int MAX_LINKS = 500;

  /** Each costs two signatures, on a thread that every worker's handshake shares. */
  static final int DIALS_A_SECOND = 20;

  /** Enough for workers that bring all their open calls from another gateway. */
  static final int MOST_MESSAGES = 50_000;

  /** Beside those that answer orders. The beats of the most links take half. */
  static final int MESSAGES_A_SECOND = 2_000;

  /** A report, its repeats, and the size of a small output. */
  private static final int MESSAGES_AN_ORDER = 16;

  private static final int MESSAGE_BYTES = 4 << 10;

  private final LongSupplier clock;
  private long countedAt;
  private double dials = MAX_LINKS;
  private double messages = MOST_MESSAGES;
  private int links;

  PoolAccount(LongSupplier clock) {
    this.clock = clock;
    countedAt = clock.getAsLong();
  }

  synchronized boolean open() {
    refill();
    if (links >= MAX_LINKS || dials < 1) {
      return false;
    }
    dials--;
    links++;
    return true;
  }

  synchronized void close() {
    links--;
  }

  synchronized void ordered() {
    messages = Math.min(MOST_MESSAGES, messages + MESSAGES_AN_ORDER);
  }

  /** Returns false if the pool has said too much. */
  synchronized boolean hear(int bytes) {
    refill();
    messages = Math.max(-1, messages - 1 - (double) bytes / MESSAGE_BYTES);
    return messages >= 0;
  }

  /** The same for the reads that a report lists, each of which its leader must look up or prove. */
  synchronized boolean hearListed(FromWorker report) {
    double cost =
        switch (report) {
          case FromWorker.Holding holding -> (holding.reads().size() + holding.open().size()) / 2.0;
          case FromWorker.ReadsDelayed delayed -> delayed.calls().size() / 64.0;
          default -> 0;
        };
    messages = Math.max(-1, messages - cost);
    return messages >= 0;
  }

  /** Whether a new one would do as well. */
  synchronized boolean isUnused() {
    refill();
    return links == 0 && dials >= MAX_LINKS && messages >= MOST_MESSAGES;
  }

  private void refill() {
    long now = clock.getAsLong();
    double seconds = (now - countedAt) / 1000.0;
    countedAt = now;
    dials = Math.min(MAX_LINKS, dials + seconds * DIALS_A_SECOND);
    messages = Math.min(MOST_MESSAGES, messages + seconds * MESSAGES_A_SECOND);
  }
}
