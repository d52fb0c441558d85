package dev.forkline.core.guard.servers;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * One path's latest calls, in the order in which they were sent, if all of them were answered. The
 * load that they met stands in for the {@link ProvedLoad} while that waits for slower paths.
 */
final class AnsweredStreak {
  /** A server that is dropping calls seldom answers so many in a row. */
  private static final int CALLS = 16;

  /** By then the other nodes have told of the calls that had ended at its start. */
  private static final long MILLIS = 2 * ReportInterval.BUSY_MILLIS;

  private final Deque<ServerCall> calls = new ArrayDeque<>(1);

  /** Takes the next call, which has ended or is overdue. */
  void add(ServerCall call) {
    if (call.tookMillis < 0) {
      calls.clear();
      return;
    }
    calls.add(call);
    ServerCall oldest = calls.removeFirst();
    while (isLongEnough()) {
      oldest = calls.removeFirst();
    }
    calls.addFirst(oldest);
  }

  private boolean isLongEnough() {
    return calls.size() >= CALLS && calls.getLast().sentAt - calls.getFirst().sentAt >= MILLIS;
  }

  /** When the first of them was sent; 0 if they are too few. */
  long beganAt() {
    return isLongEnough() ? calls.getFirst().sentAt : 0;
  }

  /** The least load that they met; 0 if they are too few, or no older call is awaited. */
  int load(long awaitedSince) {
    return isLongEnough() && awaitedSince < calls.getFirst().sentAt
        ? calls.stream().mapToInt(call -> call.load.server()).min().orElseThrow()
        : 0;
  }
}
