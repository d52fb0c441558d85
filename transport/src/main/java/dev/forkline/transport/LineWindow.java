package dev.forkline.transport;

import java.util.concurrent.TimeUnit;

/**
 * How many bytes may be on their way over a line that could be slow. Kernels and balancers would
 * take many seconds' worth, and each heartbeat or write would wait behind all that. So the window
 * grows only while the peer's receipts come nearly as fast as on an empty line.
 */
final class LineWindow {
  static final int LEAST_BYTES = 16 << 10;
  private static final int MOST_BYTES = 4 << 20;
  private static final long QUEUE_NANOS = TimeUnit.MILLISECONDS.toNanos(400);
  private static final long REMEMBERED_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** The peer gives one back once it has all the bytes before it. */
  record Receipt(long sentBytes, long askedAtNanos) {}

  private long windowBytes = LEAST_BYTES;
  private long sentBytes;
  private long askedBytes = -LEAST_BYTES;
  private long arrivedBytes;
  private long filledAtBytes;
  private long filledAtNanos;
  private long quickestNanos = Long.MAX_VALUE;
  private volatile long freeBytes = Long.MAX_VALUE;

  /** Returns whether to ask for a receipt now. A full window asks again, since one can be lost. */
  boolean sent(int bytes, long nowNanos) {
    if (nowNanos - filledAtNanos > REMEMBERED_NANOS) {
      windowBytes = LEAST_BYTES;
    }
    sentBytes += bytes;
    if (sentBytes - arrivedBytes >= windowBytes / 2) {
      filledAtBytes = sentBytes;
      filledAtNanos = nowNanos;
    }
    noteWhatIsFree();
    return sentBytes - askedBytes >= LEAST_BYTES / 4 || roomBytes() == 0;
  }

  Receipt ask(long nowNanos) {
    askedBytes = sentBytes;
    return new Receipt(sentBytes, nowNanos);
  }

  void received(Receipt receipt, long nowNanos) {
    long bytes = Math.clamp(receipt.sentBytes, arrivedBytes, sentBytes) - arrivedBytes;
    long tookNanos = Math.max(0, nowNanos - receipt.askedAtNanos);
    quickestNanos = Math.min(quickestNanos, tookNanos);
    if (tookNanos - quickestNanos > QUEUE_NANOS) {
      windowBytes = Math.max(LEAST_BYTES, windowBytes - bytes / 2);
    } else if (arrivedBytes < filledAtBytes) {
      windowBytes = Math.min(MOST_BYTES, windowBytes + bytes);
    }
    arrivedBytes += bytes;
    noteWhatIsFree();
  }

  private void noteWhatIsFree() {
    if (quickestNanos != Long.MAX_VALUE) {
      freeBytes = windowBytes - (sentBytes - arrivedBytes);
    }
  }

  /** What is left of the window. Only this may be called on any thread. */
  long freeBytes() {
    return freeBytes;
  }

  /** How much that can wait may be sent now. A line that passes no receipt has no window. */
  int roomBytes() {
    if (quickestNanos == Long.MAX_VALUE) {
      return Integer.MAX_VALUE;
    }
    return sentBytes - arrivedBytes < windowBytes ? (int) (windowBytes / 2) : 0;
  }
}
