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
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLongArray;

/** Counts what this node's leaders have committed since it started, by runbook and by tool. */
public final class Tallies implements Observer {
  /** Later names are counted together, which bounds the heap and Prometheus's series. */
  private static final int MAX_NAMES = 2_000;

  private static final String OTHER = "(other)";
  private static final int COUNTS = Count.values().length;

  private final Map<Level, AtomicLongArray> tallies = new ConcurrentHashMap<>();

  private final RepeatedSteps repeatedSteps = new RepeatedSteps();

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
      case Effect.Observation.StepCommitted(var step, var tool) -> {
        if (tool != null) {
          count(runbook, step);
          count(of(Level.tool(namespace, tool)), step);
          repeatedSteps.count(workflow, step);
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

  RepeatedSteps repeatedSteps() {
    return repeatedSteps;
  }

  List<Tally> read() {
    var all = new ArrayList<Tally>();
    tallies.forEach(
        (level, values) -> {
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

  private static void count(AtomicLongArray tally, StepRecord step) {
    StepRecord.Timing timing = step.timing();
    add(tally, Count.CALLS, timing.attempts());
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

  private AtomicLongArray of(Level level) {
    AtomicLongArray known = tallies.get(level);
    if (known != null) {
      return known;
    }
    Level name = tallies.size() < MAX_NAMES ? level : new Level(level.kind(), OTHER, OTHER);
    return tallies.computeIfAbsent(name, _ -> new AtomicLongArray(COUNTS));
  }
}
