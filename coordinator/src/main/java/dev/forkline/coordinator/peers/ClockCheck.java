package dev.forkline.coordinator.peers;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.forkline.coordinator.clock.ClusterClock;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Asks the peers for the time when this node's clock looks ahead of theirs. Their beats cannot tell
 * that from a slow network, but a reading that was taken after the question left can.
 */
public final class ClockCheck {
  public static final long EVERY_MILLIS = 200;

  record WhatTime() {}

  private static final Logger LOG = LoggerFactory.getLogger(ClockCheck.class);
  private static final PeerQuestion<WhatTime, ClusterClock.Reading> TIME =
      new PeerQuestion<>("time", WhatTime.class, ClusterClock.Reading.class);
  private static final long ANSWER_MILLIS = 1_000;

  private final Peers peers;
  private final ClusterClock clock;
  private volatile boolean asking;

  public ClockCheck(Peers peers, ClusterClock clock) {
    this.peers = peers;
    this.clock = clock;
    peers.answer(TIME, _ -> completedFuture(clock.read()));
  }

  /** Called every {@link #EVERY_MILLIS}. */
  public void check() {
    if (asking || !clock.looksAhead()) {
      return;
    }
    asking = true;
    long askedAt = ClusterClock.monotonicMillis();
    peers
        .askAll(TIME, new WhatTime(), ANSWER_MILLIS)
        .thenAccept(
            answers -> {
              asking = false;
              clock.answered(askedAt, answers);
              if (!clock.isAgreed()) {
                LOG.warn("This coordinator leads nothing for now. {}", clock.whyNotAgreed());
              }
            });
  }
}
