package dev.forkline.api.http;

import java.util.Collections;
import java.util.HashMap;
import java.util.Map;

/**
 * Bounds what a node holds for clients that do not read their answers, or do not end their headers
 * or the requests that it has refused. Past the bound, the connection that holds most is cut off.
 */
final class UnreadAnswers {
  /** About what a stream costs while its answer waits, beside the text. */
  static final int STREAM_BYTES = 2 << 10;

  private final long maxBytes;
  private final Map<Account, Long> held = new HashMap<>();
  private long total;

  UnreadAnswers(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  /** One connection's part. Any thread may use it. */
  final class Account {
    private final Runnable cutOff;
    private boolean closed;

    private Account(Runnable cutOff) {
      this.cutOff = cutOff;
    }

    /** Returns what gives the bytes back, which must run once at most. */
    Runnable hold(long bytes) {
      // One answer, however large, is no sign of a client that does not read.
      long counted = Math.min(STREAM_BYTES + bytes, maxBytes / 4);
      add(counted);
      return () -> add(-counted);
    }

    /** Whether its connection is gone, or about to go. */
    boolean isClosed() {
      synchronized (UnreadAnswers.this) {
        return closed;
      }
    }

    void close() {
      synchronized (UnreadAnswers.this) {
        closed = true;
        total -= held.getOrDefault(this, 0L);
        held.remove(this);
      }
    }

    private void add(long bytes) {
      Account worst;
      synchronized (UnreadAnswers.this) {
        if (closed) {
          return;
        }
        held.merge(this, bytes, (before, more) -> before + more == 0 ? null : before + more);
        total += bytes;
        if (total <= maxBytes) {
          return;
        }
        worst = Collections.max(held.entrySet(), Map.Entry.comparingByValue()).getKey();
        worst.close();
      }
      worst.cutOff.run();
    }
  }

  Account open(Runnable cutOff) {
    return new Account(cutOff);
  }
}
