package dev.forkline.api.observe;

import dev.forkline.coordinator.shard.Observer;
import dev.forkline.core.shard.Effect;
import dev.forkline.core.state.Phase;
import dev.forkline.core.state.Status;
import dev.forkline.core.state.Submission;
import dev.forkline.core.state.WorkflowKey;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs what needs a person, with what they can do about it. */
public final class Advice implements Observer {
  private static final Logger LOG = LoggerFactory.getLogger(Advice.class);

  /** In a storm the log must not slow the leaders. The listing has every workflow. */
  private final PerSecondLimit lines = new PerSecondLimit(20);

  @Override
  public void observe(Submission workflow, Effect.Observation what) {
    if (!(what instanceof Effect.Observation.Entered(Phase phase))) {
      return;
    }
    WorkflowKey key = workflow.key();
    if (phase instanceof Phase.Doubting(var step, var doubt, _) && lines.take()) {
      LOG.warn(
          "{} is in doubt at step {}, attempt {}. Check in the tool whether the write happened, then `forkline resolve` it.",
          key,
          step,
          doubt.attempt());
    } else if (phase instanceof Phase.Approving approving && lines.take()) {
      LOG.info("{} waits at step {} for someone to approve or refuse it.", key, approving.step());
    } else if (phase instanceof Phase.Ended ended
        && ended.status() == Status.FAILED
        && lines.take()) {
      LOG.warn("{} failed. `forkline get` says why; once that is fixed, resume it.", key);
    }
  }
}
