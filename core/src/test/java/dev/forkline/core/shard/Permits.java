package dev.forkline.core.shard;

import dev.forkline.core.guard.Gate;
import dev.forkline.core.protocol.Outcome;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A gate that admits every call, and remembers what it is told about each. */
final class Permits implements Gate {
  /** For each speculative call that is settled, whether it was needed. */
  final List<Boolean> needed = new ArrayList<>();

  int open;

  @Override
  public Permit confirmed(Target target, long workflowStartedAt, Runnable onGrant, long now) {
    return adopted(target, now);
  }

  @Override
  public Permit speculative(Target target, Bid bid, long now) {
    return adopted(target, now);
  }

  @Override
  public Permit adopted(Target target, long now) {
    open++;
    return new Permit() {
      @Override
      public boolean isGranted() {
        return true;
      }

      @Override
      public void settle(boolean wasNeeded, long at) {
        needed.add(wasNeeded);
      }

      @Override
      public void end(@Nullable Outcome outcome, long tookMillis, long at) {
        open--;
      }
    };
  }
}
