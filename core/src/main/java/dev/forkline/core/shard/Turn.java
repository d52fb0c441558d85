package dev.forkline.core.shard;

import dev.forkline.core.protocol.Reply;
import dev.forkline.core.state.Phase;
import dev.forkline.core.state.StepRecord;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The work on the one step whose earlier steps are all confirmed. Its demand was evaluated on real
 * values only, so it is exactly what the serial run would do.
 */
interface Turn {
  /** Does whatever is due, and says where the step stands. */
  Verdict poll();

  /** Like {@link #poll}, for a workflow that must stop. Only a write can delay that. */
  default Verdict stop() {
    return new Verdict.Abandoned();
  }

  /** The latest failure of a call that the step still waits for. */
  default Reply.@Nullable Retrying retrying() {
    return null;
  }

  /** Where a step stands. */
  sealed interface Verdict {
    Pending RUNNING = new Pending(Phase.RUNNING);

    /** Not settled yet. */
    record Pending(Phase phase) implements Verdict {}

    /** Settled, on the results of these calls. */
    record Confirmed(StepRecord record, List<ReadCall> calls) implements Verdict {
      Confirmed(StepRecord record) {
        this(record, List.of());
      }
    }

    /** Given up, and it changed nothing. */
    record Abandoned() implements Verdict {}
  }
}
