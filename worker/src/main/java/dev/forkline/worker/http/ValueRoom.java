package dev.forkline.worker.http;

import dev.forkline.core.room.ByteBudget;
import dev.forkline.runbook.Limits;
import dev.forkline.runbook.call.ReplyReader;
import dev.forkline.runbook.json.JsonScan;
import dev.forkline.runbook.json.Usage;
import java.util.concurrent.Semaphore;

/**
 * Room for the parsed values of one text, which can take fifty times its size. Whoever holds some
 * must wait for nothing but a core.
 */
public record ValueRoom(int bytes) implements AutoCloseable {
  /** No text of 4 MiB has more, unless the heap is small. */
  public static final long MOST_VALUES = ReplyReader.mostValuesOfSmallBody(ReplyRoom.MOST_VALUES);

  private static final int CAPACITY_BYTES =
      (int) Math.min(1 << 30, Runtime.getRuntime().maxMemory() / 256);
  private static final Semaphore FREE = new Semaphore(CAPACITY_BYTES, true);

  /** Blocks, unless the text is small. The wait is no part of the call's time. */
  public static ValueRoom take(long textBytes, ReplyRoom call) {
    if (textBytes <= 2 * ByteBudget.SMALL_BYTES) {
      return new ValueRoom(0);
    }
    // Of a larger text, no more values are read.
    int bytes = (int) Math.min(textBytes, Math.min(Limits.MAX_OUTPUT_BYTES, CAPACITY_BYTES));
    call.beginWait();
    FREE.acquireUninterruptibly(bytes);
    call.endWait();
    return new ValueRoom(bytes);
  }

  /** Whether these parts of a well-formed text may be parsed at all. */
  public static boolean fits(Usage parts, byte[] text) {
    return !JsonScan.readsMoreThan(MOST_VALUES, parts, text);
  }

  public static String tooMany(String what) {
    return what + " more than " + MOST_VALUES + " values, which this worker's heap cannot hold";
  }

  @Override
  public void close() {
    if (bytes > 0) {
      FREE.release(bytes);
    }
  }
}
