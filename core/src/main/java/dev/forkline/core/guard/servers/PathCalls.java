package dev.forkline.core.guard.servers;

import dev.forkline.core.guard.servers.ServerMail.Calls;
import dev.forkline.core.guard.servers.ServerMail.Load;
import dev.forkline.core.guard.servers.ServerMail.PathView;
import dev.forkline.core.guard.servers.ServerMail.Timed;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One node's calls to one path. Their latencies are reported in the order in which they were sent:
 * in the order of their replies, a rising load would show its quick calls first.
 */
final class PathCalls {
  @Nullable PathView view;
  long viewAt;
  int open;
  int openAtView;

  /** Calls that were reported as overdue, and have since been answered. */
  int answeredLate;

  /** Sent since the last view, which will say how many calls the other nodes had open then. */
  private final List<Visit> unplaced = new ArrayList<>(0);

  private final Deque<Visit> inOrder = new ArrayDeque<>(1);
  private final List<Load> sent = new ArrayList<>(0);
  private final List<Load> failed = new ArrayList<>(0);

  void add(Visit visit) {
    open++;
    unplaced.add(visit);
  }

  /** Completes the loads of the calls that were sent since the last time. */
  void place(int elsewhereOnServer) {
    for (Visit visit : unplaced) {
      visit.load =
          new Load(visit.load.path() + elsewhere(), visit.load.server() + elsewhereOnServer);
      inOrder.add(visit);
      if (visit.sampled) {
        sent.add(visit.load);
        if (visit.failed) {
          failed.add(visit.load);
        }
      }
    }
    unplaced.clear();
  }

  /** Forgets the calls that no view came for, so that they do not pile up. */
  void dropUnplaced(long sentBefore) {
    unplaced.removeIf(visit -> visit.sentAt < sentBefore && !visit.counted);
  }

  void failed(Visit visit) {
    visit.failed = true;
    if (visit.sampled && !unplaced.contains(visit)) {
      failed.add(visit.load);
    }
  }

  int elsewhere() {
    return view == null ? 0 : view.elsewhere();
  }

  boolean hasNews() {
    return !unplaced.isEmpty() || !inOrder.isEmpty() || !failed.isEmpty();
  }

  /** {@code onOverdue} gets each call that is now taken to be lost, and to hold no place. */
  Calls report(Consumer<Visit> onOverdue, long now) {
    long overdue =
        view == null || view.overdueMillis() == 0 ? Long.MAX_VALUE : view.overdueMillis();
    var timed = new ArrayList<Timed>();
    while (!inOrder.isEmpty()
        && (inOrder.getFirst().tookMillis != Visit.OPEN
            || now - inOrder.getFirst().sentAt > overdue)) {
      Visit visit = inOrder.removeFirst();
      long millis = visit.tookMillis;
      if (millis == Visit.OPEN) {
        millis = now - visit.sentAt;
        failed(visit);
        onOverdue.accept(visit);
      }
      if (visit.sampled && millis != Visit.UNTIMED) {
        timed.add(new Timed(visit.load, millis, visit.tookMillis != Visit.OPEN));
      }
    }
    var calls = new Calls(open, List.copyOf(sent), List.copyOf(failed), timed, answeredLate);
    answeredLate = 0;
    sent.clear();
    failed.clear();
    return calls;
  }
}
