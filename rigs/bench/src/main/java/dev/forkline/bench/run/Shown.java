package dev.forkline.bench.run;

import dev.forkline.bench.cluster.WorkflowState;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** What a client has seen of a workflow and may rely on. It keeps hashes, since steps are large. */
record Shown(@Nullable String startedAt, List<Integer> steps, @Nullable Integer end) {
  static Shown of(WorkflowState state) {
    return new Shown(
        state.startedAt(),
        state.steps().stream().map(Object::hashCode).toList(),
        state.open() || state.inDoubt() ? null : Objects.hash(state.status(), state.output()));
  }

  void mustHoldIn(WorkflowState later) throws IOException {
    var now = of(later);
    if (!Objects.equals(startedAt, now.startedAt)) {
      throw new IOException("its start has changed from " + startedAt + " to " + now.startedAt);
    }
    if (!now.steps.stream().limit(steps.size()).toList().equals(steps)) {
      throw new IOException("a step that it had shown has changed or gone");
    }
    if (end != null && !end.equals(now.end)) {
      throw new IOException("the end that it had shown has changed or gone");
    }
  }
}
