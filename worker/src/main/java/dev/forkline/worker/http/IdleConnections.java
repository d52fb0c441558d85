package dev.forkline.worker.http;

import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One origin's used connections that no call holds. The latest goes out first, so the rest age. */
final class IdleConnections {
  private static final long MAX_IDLE_MILLIS = 15_000;

  /** Below the 2 s after which the least patient common servers close a silent connection. */
  static final long SAFE_IDLE_MILLIS = 1_000;

  /** For so long the server must have closed none sooner than that, before a write takes one. */
  static final long STEADY_MILLIS = 10_000;

  /** Twice the usual swing in the open calls of a worker that has 4,000 at one server. */
  static final int RESERVE = 128;

  /** For those past the reserve, while ports are scarce. Their calls have gone to other workers. */
  private static final long MAX_SURPLUS_MILLIS = 2_000;

  private final Deque<ToolConnection> parked = new ArrayDeque<>();
  private long steadySince;
  private long usedAt;

  IdleConnections(long now) {
    steadySince = now;
  }

  boolean hasAny() {
    return !parked.isEmpty();
  }

  void add(ToolConnection connection, long now) {
    usedAt = now;
    if (connection.isClosed()) {
      wasDropped(now, now);
    }
    connection.park(this, now);
    parked.addLast(connection);
  }

  /** The latest that is still open, and leads to one of these addresses. */
  @Nullable ToolConnection take(List<InetSocketAddress> addresses, long now) {
    return take(addresses, now, MAX_IDLE_MILLIS);
  }

  /** The same, if its server is most unlikely to be closing it just now. */
  @Nullable ToolConnection takeSafe(List<InetSocketAddress> addresses, long now) {
    return now - steadySince < STEADY_MILLIS ? null : take(addresses, now, SAFE_IDLE_MILLIS);
  }

  private @Nullable ToolConnection take(
      List<InetSocketAddress> addresses, long now, long idleMillis) {
    while (!parked.isEmpty() && now - parked.getLast().parkedAt() <= idleMillis) {
      ToolConnection latest = parked.removeLast();
      if (!latest.isClosed() && latest.leadsTo(addresses)) {
        return latest;
      }
      latest.close();
    }
    return null;
  }

  /** Its server has closed one, or sent bytes on it, that was parked at this time. */
  void wasDropped(long parkedAt, long now) {
    if (now - parkedAt <= SAFE_IDLE_MILLIS) {
      steadySince = now;
    }
  }

  void closeExpired(long now, LocalPorts ports) {
    while (parked.size() > RESERVE
        && now - parked.getFirst().parkedAt() > MAX_SURPLUS_MILLIS
        && ports.areScarce()) {
      parked.removeFirst().reset();
    }
    while (!parked.isEmpty() && now - parked.getFirst().parkedAt() > MAX_IDLE_MILLIS) {
      parked.removeFirst().close();
    }
  }

  void resetAll() {
    parked.forEach(ToolConnection::reset);
    parked.clear();
  }

  /** Whether it holds none, and has had none for as long as it would have kept one. */
  boolean isDisused(long now) {
    return parked.isEmpty() && now - usedAt > MAX_IDLE_MILLIS;
  }
}
