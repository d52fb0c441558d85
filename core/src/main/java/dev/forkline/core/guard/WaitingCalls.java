package dev.forkline.core.guard;

import dev.forkline.core.state.Priority;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;

/**
 * Orders the confirmed calls that wait in one lane: by priority, then the oldest workflow first. At
 * a server that namespaces share, they take turns, so a priority counts only within its own.
 */
final class WaitingCalls {
  /** Overdue, and then each priority. */
  static final int TIERS = 4;

  /** Counting takes time, and so many overdue calls fill any place that comes free. */
  private static final int MAX_OVERDUE_COUNTED = 256;

  /** A workflow this old is overdue, and gets a part of the places whatever its priority. */
  private static final long OVERDUE_MILLIS = 30_000;

  private static final int OVERDUE_GETS_ONE_IN = 5;

  /** Long enough for every node to report a rank within one. */
  private static final long SLICE_MILLIS = 5 * Pacing.BUSY_MILLIS;

  /** More than any two waiting workflows differ in age. */
  private static final long TIER_MILLIS = TimeUnit.DAYS.toMillis(3_650);

  private static final Comparator<CallPermit> OLDEST_FIRST =
      Comparator.<CallPermit>comparingLong(pass -> pass.workflowStartedAt)
          .thenComparingLong(pass -> pass.number);

  /** The namespace whose turn it is comes first. None of these is empty. */
  private final SequencedMap<String, Map<Priority, TreeSet<CallPermit>>> namespaces =
      new LinkedHashMap<>();

  private int size;

  int size() {
    return size;
  }

  boolean isEmpty() {
    return size == 0;
  }

  void add(CallPermit pass) {
    namespaces
        .computeIfAbsent(pass.namespace, _ -> new EnumMap<>(Priority.class))
        .computeIfAbsent(pass.priority, _ -> new TreeSet<>(OLDEST_FIRST))
        .add(pass);
    size++;
  }

  /** Its namespace then waits for the others. */
  void remove(CallPermit pass) {
    Map<Priority, TreeSet<CallPermit>> own = namespaces.remove(pass.namespace);
    own.computeIfPresent(
        pass.priority, (_, calls) -> calls.remove(pass) && calls.isEmpty() ? null : calls);
    if (!own.isEmpty()) {
      namespaces.putLast(pass.namespace, own);
    }
    size--;
  }

  /** The call that goes next. There must be one. */
  CallPermit first(long now) {
    return namespaces.firstEntry().getValue().values().stream()
        .map(TreeSet::first)
        .min(Comparator.comparingLong(pass -> rank(pass, now)))
        .orElseThrow();
  }

  /** Compares the calls of one namespace, on any node. The least goes first. */
  static long rank(CallPermit pass, long now) {
    int tier = isOverdue(pass, now) && servesOverdue(now) ? 0 : tier(pass.priority);
    return pass.workflowStartedAt + (tier - tier(Priority.NORMAL)) * TIER_MILLIS;
  }

  private static boolean isOverdue(CallPermit pass, long now) {
    return now - pass.workflowStartedAt > OVERDUE_MILLIS;
  }

  private static int tier(Priority priority) {
    return switch (priority) {
      case HIGH -> 1;
      case NORMAL -> 2;
      case LOW -> 3;
    };
  }

  /** Adds the first so many calls to the counts of their tiers. */
  void count(int calls, int[] tiers, long now) {
    int[] own = new int[TIERS];
    int most = size > 0 && servesOverdue(now) ? MAX_OVERDUE_COUNTED : 0;
    for (Map<Priority, TreeSet<CallPermit>> byPriority : namespaces.values()) {
      byPriority.forEach(
          (priority, passes) -> {
            int overdue =
                (int) passes.stream().limit(most).takeWhile(it -> isOverdue(it, now)).count();
            own[0] += overdue;
            own[tier(priority)] += passes.size() - overdue;
          });
    }
    int left = calls;
    for (int tier = 0; tier < TIERS; tier++) {
      tiers[tier] += Math.min(left, own[tier]);
      left -= Math.min(left, own[tier]);
    }
  }

  /**
   * Nodes agree on this with no message. The slices are drawn, since calls that always take the
   * same time could miss a regular pattern for ever.
   */
  private static boolean servesOverdue(long now) {
    return new SplittableRandom(now / SLICE_MILLIS).nextInt(OVERDUE_GETS_ONE_IN) == 0;
  }

  /** The calls that a new one of this namespace and priority would find before it in its turn. */
  Backlog ahead(String namespace, Priority priority) {
    Backlog backlog = Backlog.NONE;
    for (var tier : namespaces.getOrDefault(namespace, Map.of()).entrySet()) {
      if (tier.getKey().compareTo(priority) <= 0) {
        TreeSet<CallPermit> calls = tier.getValue();
        backlog = backlog.plus(new Backlog(calls.size(), calls.first().workflowStartedAt));
      }
    }
    return backlog;
  }

  /** So many calls, of which the oldest is of a workflow that started at {@code since}. */
  record Backlog(int calls, long since) {
    static final Backlog NONE = new Backlog(0, Long.MAX_VALUE);

    Backlog plus(Backlog other) {
      return new Backlog(calls + other.calls, Math.min(since, other.since));
    }
  }
}
