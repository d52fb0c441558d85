package dev.forkline.api.observe;

import static java.util.Objects.requireNonNullElse;

import dev.forkline.coordinator.catalog.Level;
import dev.forkline.coordinator.shard.Observer;
import dev.forkline.core.shard.Effect;
import dev.forkline.core.state.Phase;
import dev.forkline.core.state.StepRecord;
import dev.forkline.core.state.Submission;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.LongSupplier;
import java.util.function.Predicate;

/**
 * Counts what this node's leaders have committed, by runbook and by tool. When all places are
 * taken, a name that has long been idle gives up its own, and otherwise the newcomer counts as
 * {@link #OTHER}.
 */
public final class CommitCounts implements Observer {
  /** Each name costs Prometheus ten series or more, on each node. */
  public static final int NAMES_IN_METRICS = 500;

  /** At about 300 bytes each. */
  public static final int NAMES_IN_STATISTICS = 20_000;

  static final String OTHER = "(other)";
  static final long IDLE_MILLIS = 10 * 60_000;

  private static final int COUNTS = Count.values().length;

  private final Map<Level, AtomicLongArray> tallies = new ConcurrentHashMap<>();

  private final int maxNames;
  private final LongSupplier clock;

  /** The names that have been counted since {@link #sweptAt}. */
  private final Set<Level> used = ConcurrentHashMap.newKeySet();

  private volatile long sweptAt;

  public CommitCounts(int maxNames, LongSupplier clock) {
    this.maxNames = maxNames;
    this.clock = clock;
    sweptAt = clock.getAsLong();
  }

  /** The counts of one runbook or tool. */
  record Tally(Level level, Map<Count, Long> counts) {
    long get(Count count) {
      return counts.getOrDefault(count, 0L);
    }

    Tally plus(Tally other) {
      var sum = new EnumMap<Count, Long>(Count.class);
      for (Count count : Count.values()) {
        sum.put(count, get(count) + other.get(count));
      }
      return new Tally(level, sum);
    }
  }

  @Override
  public void observe(Submission workflow, Effect.Observation what) {
    String namespace = workflow.key().namespace();
    AtomicLongArray runbook = of(Level.runbook(namespace, workflow.runbook()));
    switch (what) {
      case Effect.Observation.StepCommitted(var step, var tool, int discarded) -> {
        if (tool != null) {
          count(runbook, step, discarded);
          count(of(Level.tool(namespace, tool)), step, discarded);
        }
      }
      case Effect.Observation.Entered(Phase.Ended ended) -> {
        add(runbook, Count.valueOf(ended.status().name()), 1);
        add(runbook, Count.WASTED_CALLS, ended.discarded().size());
        add(
            runbook,
            Count.SAVED_BY_GUESSING_MILLIS,
            requireNonNullElse(ended.savedByGuessing(), 0L));
      }
      case Effect.Observation.Entered(Phase.Doubting _) -> add(runbook, Count.DOUBTS, 1);
      case Effect.Observation.Entered _, Effect.Observation.Prepared _ -> {}
    }
  }

  boolean names(Level level) {
    return tallies.containsKey(level);
  }

  List<Tally> read(Predicate<Level> wanted) {
    var all = new ArrayList<Tally>();
    tallies.forEach(
        (level, values) -> {
          if (!wanted.test(level)) {
            return;
          }
          var counts = new EnumMap<Count, Long>(Count.class);
          for (Count count : Count.values()) {
            counts.put(count, values.get(slot(count)));
          }
          // A count that a later format added stays at zero until every node can read its name.
          counts.values().removeIf(value -> value == 0);
          all.add(new Tally(level, counts));
        });
    return all;
  }

  private static void count(AtomicLongArray tally, StepRecord step, int discarded) {
    StepRecord.Timing timing = step.timing();
    add(tally, Count.CALLS, timing.attempts() - discarded);
    add(tally, Count.GUESSED_CALLS, timing.guessedCalls());
    add(tally, Count.FAILED_STEPS, step.result() == StepRecord.Result.FAILED ? 1 : 0);
    add(tally, Count.WAIT_MILLIS, timing.confirmedAt() - timing.dueAt());
    add(tally, Count.SAVED_MILLIS, Timings.savedMillis(timing));
    add(tally, Count.TOOL_MILLIS, timing.toolMillis());
  }

  private static void add(AtomicLongArray tally, Count count, long amount) {
    if (amount > 0) {
      tally.addAndGet(slot(count), amount);
    }
  }

  @SuppressWarnings("EnumOrdinal") // An index into this process's own arrays, never stored.
  private static int slot(Count count) {
    return count.ordinal();
  }

  AtomicLongArray of(Level level) {
    AtomicLongArray known = tallies.get(level);
    if (known != null) {
      if (!used.contains(level)) { // Adding takes a lock that all leaders share.
        used.add(level);
      }
      return known;
    }
    if (tallies.size() >= maxNames && clock.getAsLong() - sweptAt >= IDLE_MILLIS) {
      dropIdle();
    }
    Level name = tallies.size() < maxNames ? level : new Level(level.kind(), OTHER, OTHER);
    used.add(name);
    return tallies.computeIfAbsent(name, _ -> new AtomicLongArray(COUNTS));
  }

  private synchronized void dropIdle() {
    if (clock.getAsLong() - sweptAt >= IDLE_MILLIS) {
      tallies.keySet().retainAll(used);
      used.clear();
      sweptAt = clock.getAsLong();
    }
  }
}
