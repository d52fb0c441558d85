package dev.forkline.core.guard;

import dev.forkline.core.protocol.Outcome;
import org.jspecify.annotations.Nullable;

/** Admits every call at once, for runs that have no real tools to protect. */
public class OpenGate implements CallGate {
  private static final Permit GRANTED =
      new Permit() {
        @Override
        public boolean isGranted() {
          return true;
        }

        @Override
        public void settle(boolean needed, long now) {}

        @Override
        public void end(@Nullable Outcome outcome, long tookMillis, long now) {}
      };

  @Override
  public Permit confirmed(Target target, long workflowStartedAt, Runnable onGrant, long now) {
    return GRANTED;
  }

  @Override
  public Permit extra(Target target, Bid bid, long now) {
    return GRANTED;
  }

  @Override
  public Permit adopted(ToolId tool, Quota quota, long now) {
    return GRANTED;
  }
}
