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
  final String name;
  volatile @Nullable PathView view;
  final LatestGuess guessedHere = new LatestGuess();
  final LatestGuess guessedAnywhere = new LatestGuess();
  final AnsweredStreak streak = new AnsweredStreak();
  long viewAt;
  int open;
  int openAtView;

  /** Calls that have been answered since the last report. */
  int ended;

  /** Calls that were reported as overdue, and have since been answered. */
  int answeredLate;

  /** Sent since the last view, which will say how many calls the other nodes had open then. */
  private final List<ServerCall> unplaced = new ArrayList<>(0);

  private final Deque<ServerCall> inOrder = new ArrayDeque<>(1);

  /** Answered or overdue, and waiting for the older calls of other paths. */
  private final Deque<ServerCall> settled = new ArrayDeque<>(1);

  private final List<Load> sent = new ArrayList<>(0);
  private final List<Load> failed = new ArrayList<>(0);
  private final List<Load> overdue = new ArrayList<>(0);

  /** When a call was last overdue with no reply to any other. That is a pause, and not a queue. */
  private long silentAt;

  PathCalls(String name) {
    this.name = name;
  }

  void add(ServerCall visit) {
    open++;
    unplaced.add(visit);
  }

  /** Completes the loads of the calls that were sent since the last time. */
  void place(int elsewhereOnServer) {
    for (ServerCall visit : unplaced) {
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

  void failed(ServerCall visit) {
    visit.failed = true;
    if (visit.sampled && !unplaced.contains(visit)) {
      failed.add(visit.load);
    }
  }

  int elsewhere() {
    return view == null ? 0 : view.elsewhere();
  }

  boolean hadGuessesSince(long time) {
    return guessedHere.isSince(time) || guessedAnywhere.isSince(time);
  }

  boolean hasAnswered() {
    return overdueMillis() != Long.MAX_VALUE;
  }

  boolean hasNews() {
    return !unplaced.isEmpty() || !inOrder.isEmpty() || !settled.isEmpty() || !failed.isEmpty();
  }

  long overdueMillis() {
    return view == null || view.overdueMillis() == 0 ? Long.MAX_VALUE : view.overdueMillis();
  }

  /**
   * Returns when the oldest call that is still awaited was sent. {@code onOverdue} gets each call
   * that is now taken to be lost, and to hold no place.
   *
   * @param repliedAt when the server last answered, on any path
   */
  long settle(Consumer<ServerCall> onOverdue, long repliedAt, long now) {
    while (!inOrder.isEmpty()) {
      ServerCall visit = inOrder.getFirst();
      if (visit.counted && now - visit.sentAt <= overdueMillis()) {
        return visit.sentAt;
      }
      inOrder.removeFirst();
      streak.add(visit);
      if (visit.counted) {
        onOverdue.accept(visit);
        silentAt = now - repliedAt > overdueMillis() / 2 ? now : silentAt;
        if (visit.sampled) {
          overdue.add(visit.load);
        }
      }
      if (visit.sampled) {
        settled.add(visit);
      }
    }
    return Long.MAX_VALUE;
  }

  /**
   * A call that the server has silently dropped is still counted in the load of those after it. So
   * their replies show nothing until the calls from before {@code awaitedSince} have theirs, on any
   * path, or they are as old as an overdue call.
   */
  Calls report(long awaitedSince, long now) {
    var timed = new ArrayList<Timed>();
    long sentBy = Math.max(awaitedSince, now - overdueMillis());
    while (!settled.isEmpty() && settled.getFirst().sentAt <= sentBy) {
      ServerCall visit = settled.removeFirst();
      boolean answered = visit.tookMillis != ServerCall.OPEN;
      if (visit.tookMillis != ServerCall.UNTIMED && visit.sentAt > silentAt) {
        timed.add(
            new Timed(visit.load, answered ? visit.tookMillis : now - visit.sentAt, answered));
      }
    }
    var calls =
        new Calls(
            open,
            ended,
            List.copyOf(sent),
            List.copyOf(failed),
            List.copyOf(overdue),
            timed,
            answeredLate,
            guessedHere.agoMillis(now));
    ended = 0;
    answeredLate = 0;
    sent.clear();
    failed.clear();
    overdue.clear();
    return calls;
  }
}
