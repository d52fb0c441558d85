package dev.forkline.replication.recovery;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * What a peer knows a replica's mark by.
 *
 * @param serial rises with each check-in
 * @param nanos the monotonic clock of the replica's machine
 */
public record MarkStamp(long name, long serial, long nanos) {
  private static final long TRANSIT_NANOS = MILLISECONDS.toNanos(250);

  /** Two clocks that are both being slewed differ by at most one part in this many. */
  private static final long DRIFT = 1_000;

  /**
   * Whether this is the mark that was heard {@code nanosAgo}, by the hearer's clock. A machine
   * whose memory was put back from an image has an earlier serial, or has lost time.
   */
  boolean continues(MarkStamp heard, long nanosAgo) {
    return name == heard.name
        && serial >= heard.serial
        && nanos - heard.nanos >= nanosAgo - nanosAgo / DRIFT - TRANSIT_NANOS;
  }
}
