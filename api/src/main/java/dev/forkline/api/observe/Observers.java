package dev.forkline.api.observe;

import dev.forkline.coordinator.shard.Observer;
import dev.forkline.core.shard.Effect;
import dev.forkline.core.state.Firing;
import dev.forkline.core.state.Submission;
import dev.forkline.core.state.WriteId;
import java.util.List;

/** Tells each of several observers. */
public record Observers(List<Observer> all) implements Observer {
  @Override
  public void observe(Submission workflow, Effect.Observation what) {
    for (Observer observer : all) {
      observer.observe(workflow, what);
    }
  }

  @Override
  public void noticeLost(WriteId notice) {
    all.forEach(observer -> observer.noticeLost(notice));
  }

  @Override
  public void firingDue(Firing firing) {
    all.forEach(observer -> observer.firingDue(firing));
  }
}
