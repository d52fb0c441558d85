package dev.forkline.core.guard.servers;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Predicate;

/**
 * One node's needed calls that left too lately for it to know whether extra calls had filled their
 * server. Views that follow say so, also of a call that has failed meanwhile.
 */
final class UnjudgedCalls {
  /** By then every other node has told the ledger what it had open. */
  private static final long NEWS_MILLIS = 2 * ReportInterval.BUSY_MILLIS;

  private final Deque<ServerCall> calls = new ArrayDeque<>(1);

  void add(ServerCall call) {
    call.unjudged = true;
    calls.add(call);
  }

  /** A view has come. */
  void judge(Predicate<ServerCall> wasFilledFor, long now) {
    for (ServerCall call : calls) {
      if (call.unjudged && (call.counted || call.failed) && wasFilledFor.test(call)) {
        call.filledByGuesses = true;
        call.crowdedOut = call.failed ? Boolean.TRUE : null;
        call.unjudged = false;
      }
    }
    closeSentBefore(now - NEWS_MILLIS);
  }

  void closeSentBefore(long time) {
    while (!calls.isEmpty() && calls.getFirst().sentAt < time) {
      calls.removeFirst().unjudged = false;
    }
  }

  boolean isEmpty() {
    return calls.isEmpty();
  }

  boolean holdsAFailure() {
    return calls.stream().anyMatch(call -> call.unjudged && call.failed);
  }
}
