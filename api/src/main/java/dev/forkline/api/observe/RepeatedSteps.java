package dev.forkline.api.observe;

import dev.forkline.coordinator.shard.Observer;
import dev.forkline.core.codec.Formats;
import dev.forkline.core.codec.Since;
import dev.forkline.core.shard.Effect;
import dev.forkline.core.state.StepRecord;
import dev.forkline.core.state.Submission;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** How long each poll and each {@code for_each} takes, of which one call's time says little. */
public final class RepeatedSteps implements Observer {
  /** Later steps are not counted, which bounds the heap. */
  private static final int MAX_STEPS = 10_000;

  @Since(Formats.SECOND)
  record Name(String namespace, String runbook, String step) {}

  @Since(Formats.SECOND)
  record Total(Name name, long runs, long calls, long millis) {
    Total plus(Total other) {
      return new Total(name, runs + other.runs, calls + other.calls, millis + other.millis);
    }
  }

  private final Map<Name, Total> totals = new ConcurrentHashMap<>();

  @Override
  public void observe(Submission workflow, Effect.Observation what) {
    if (what instanceof Effect.Observation.StepCommitted(var step, var tool, _) && tool != null) {
      count(workflow, step);
    }
  }

  private void count(Submission workflow, StepRecord step) {
    StepRecord.Timing timing = step.timing();
    if (timing.sums() == null) {
      return;
    }
    var name = new Name(workflow.key().namespace(), workflow.runbook(), step.id());
    if (totals.size() < MAX_STEPS || totals.containsKey(name)) {
      long millis = Math.max(0, timing.repliedAt() - timing.sentAt());
      totals.merge(name, new Total(name, 1, timing.attempts(), millis), Total::plus);
    }
  }

  List<Total> in(String namespace) {
    return totals.values().stream().filter(each -> each.name.namespace.equals(namespace)).toList();
  }
}
