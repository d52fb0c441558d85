package dev.forkline.core.state;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One log entry. Its facts are stored atomically. An empty one only proves who leads. */
public record Batch(List<Fact> facts) {

  /**
   * The same batch with each progress whole, so that {@link Fact.ItemsChanged} adds nothing.
   *
   * @param stored gives a live workflow's progress before this batch
   */
  public Batch withItems(Function<WorkflowKey, @Nullable Progress> stored) {
    Map<WorkflowKey, List<StepRecord>> items = new HashMap<>();
    for (Fact fact : facts) {
      if (fact instanceof Fact.ItemsChanged(var key, _, int kept, var added)) {
        var next = new ArrayList<StepRecord>();
        if (kept > 0) {
          List<StepRecord> before =
              items.containsKey(key) ? items.get(key) : requireNonNull(stored.apply(key)).items();
          next.addAll(before.subList(0, kept));
        }
        next.addAll(added);
        items.put(key, next);
      }
    }
    return items.isEmpty()
        ? this
        : new Batch(facts.stream().map(fact -> whole(fact, items)).toList());
  }

  private static Fact whole(Fact fact, Map<WorkflowKey, List<StepRecord>> items) {
    return fact instanceof Fact.Advanced(var key, var runbook, long startedAt, var progress)
            && items.containsKey(key)
        ? new Fact.Advanced(
            key, runbook, startedAt, progress.withItems(List.copyOf(items.get(key))))
        : fact;
  }
}
