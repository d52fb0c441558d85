package dev.forkline.core.shard.requests;

import static java.util.Objects.requireNonNull;

import dev.forkline.core.shard.term.Context;
import dev.forkline.core.shard.writes.WriteDriver;
import dev.forkline.core.state.Doubt;
import dev.forkline.core.state.Program;
import dev.forkline.core.state.ShownDoubt;
import dev.forkline.core.state.Submission;
import dev.forkline.core.state.WorkflowKey;
import dev.forkline.runbook.model.Runbook;
import dev.forkline.runbook.model.Step;
import dev.forkline.runbook.model.WriteGroup;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** The doubts that have outlived a workflow's steps, as a person names them. */
final class LeftDoubts {
  private record Place(int step, boolean hasAtOnce) {
    static final Place UNKNOWN = new Place(Integer.MAX_VALUE, false);
  }

  private LeftDoubts() {}

  /** In written order, and then the notices. */
  static List<ShownDoubt> of(Context context, WorkflowKey key, List<WriteDriver> left) {
    Map<String, Place> places =
        context.node.quarantine().surviving(key, () -> places(context, key), _ -> Map.of());
    Function<Doubt, Place> placeOf =
        doubt -> places.getOrDefault(doubt.write().step(), Place.UNKNOWN);
    return left.stream()
        .map(write -> requireNonNull(write.doubt()))
        .sorted(
            Comparator.<Doubt>comparingInt(doubt -> placeOf.apply(doubt).step())
                .thenComparingInt(doubt -> doubt.write().item()))
        .map(doubt -> show(doubt, placeOf.apply(doubt)))
        .toList();
  }

  private static ShownDoubt show(Doubt doubt, Place place) {
    Integer index = place.hasAtOnce() ? Integer.valueOf(doubt.write().item()) : null;
    return new ShownDoubt(doubt.write().step(), index, doubt.onceCarriedOn(), 0);
  }

  private static Map<String, Place> places(Context context, WorkflowKey key) {
    Submission submission = context.store.submission(key);
    Program program = submission == null ? null : context.programOf(submission);
    if (program == null) {
      return Map.of();
    }
    Runbook runbook = Runbook.of(program.runbook());
    var places = new HashMap<String, Place>();
    for (Step step : runbook.steps()) {
      WriteGroup group = runbook.groupOf(step);
      places.put(step.id(), new Place(step.index(), group != null && group.isList()));
    }
    return places;
  }
}
