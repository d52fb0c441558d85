package dev.forkline.api.http;

import dev.forkline.core.room.MemoryShare;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Bounds what a node holds for clients that do not read their answers, or do not end their headers
 * or the requests that it has refused. Near the bound, the connection that holds most is cut off.
 * Its memory is free only once its event loop has taken it apart, so it counts until then, and at
 * the bound itself whoever asks for more is cut off.
 */
final class UnreadAnswers {
  /** About what a stream costs while its answer waits, beside the text. */
  static final int STREAM_BYTES = 4 << 10;

  /** A usual request takes less. That much, and one answer, find room even at the bound. */
  private static final int USUAL_BYTES = 8 << 10;

  private final MemoryShare memory;
  private final Set<Account> holders = new HashSet<>();
  private long ofOpen;

  UnreadAnswers(MemoryShare memory) {
    this.memory = memory;
  }

  private long maxOpenBytes() {
    long limit = memory.limitBytes();
    return limit - limit / 4;
  }

  /** One connection's part. Any thread may use it. */
  final class Account {
    private final Runnable cutOff;
    private long held;
    private boolean closed;
    private boolean freed;

    private Account(Runnable cutOff) {
      this.cutOff = cutOff;
    }

    /**
     * Returns what gives the bytes back, which must run once at most. If the account is closed
     * afterwards, build nothing more for it.
     */
    Runnable hold(long bytes) {
      return take(bytes, USUAL_BYTES + STREAM_BYTES + bytes);
    }

    /** The same for headers, of which only a usual amount finds room at the bound. */
    Runnable holdHeaders(long bytes) {
      return take(bytes, USUAL_BYTES);
    }

    private Runnable take(long bytes, long allowedAtTheBound) {
      // One answer, however large, is no sign of a client that does not read.
      long counted = Math.min(STREAM_BYTES + bytes, maxOpenBytes() / 4);
      Account loser;
      synchronized (UnreadAnswers.this) {
        if (closed) {
          return () -> {};
        }
        add(counted);
        loser = loser(allowedAtTheBound);
        if (loser != null) {
          loser.close();
        }
      }
      if (loser != null) {
        loser.cutOff.run();
      }
      return () -> add(-counted);
    }

    private @Nullable Account loser(long allowedAtTheBound) {
      if (memory.freeBytes() < 0 && held > allowedAtTheBound) {
        return this;
      }
      return ofOpen > maxOpenBytes()
          ? Collections.max(holders, Comparator.comparingLong(account -> account.held))
          : null;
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
        if (holders.remove(this)) {
          ofOpen -= held;
        }
      }
    }

    /** Its connection has let go of all that it held. */
    void free() {
      synchronized (UnreadAnswers.this) {
        close();
        add(-held);
        freed = true;
      }
    }

    private void add(long bytes) {
      synchronized (UnreadAnswers.this) {
        if (freed) {
          return;
        }
        held += bytes;
        memory.add(bytes);
        if (closed) {
          return;
        }
        ofOpen += bytes;
        if (held == 0) {
          holders.remove(this);
        } else {
          holders.add(this);
        }
      }
    }
  }

  Account open(Runnable cutOff) {
    return new Account(cutOff);
  }
}
