package dev.forkline.core.guard;

import dev.forkline.core.guard.servers.ServerCall;
import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.state.Priority;
import org.jspecify.annotations.Nullable;

/** The permit of one call. Its gate's lock guards every field that changes. */
final class CallPermit implements CallGate.Permit {
  private final ToolGate gate;
  final long number;
  String namespace = "";
  Priority priority = Priority.NORMAL;
  long workflowStartedAt;
  Runnable onGrant = () -> {};

  /** The queue that it waits in, until it is granted. */
  @Nullable Lane lane;

  /** The bucket that it took a token from. */
  @Nullable String paidFrom;

  long tokenLeasedAt;

  /** That bucket's lane, until the call has left. */
  @Nullable Lane holdsIn;

  /** Null for an adopted call, and for a guess with the guard switched off. */
  @Nullable WasteBudget budget;

  /** Null unless it is extra. */
  CallGate.@Nullable Bid bid;

  long grantedAt;

  /** Null for a place that is held for a call which may not exist. */
  @Nullable ServerPath route;

  @Nullable ServerCall visit;
  volatile boolean granted;

  CallPermit(ToolGate gate, long number) {
    this.gate = gate;
    this.number = number;
  }

  boolean mayBeWasted() {
    return bid != null && !bid.early();
  }

  @Override
  public boolean isGranted() {
    return granted && (visit == null || !visit.isWaiting());
  }

  @Override
  public void dispatched() {
    if (paidFrom != null) {
      gate.dispatched(this);
    }
  }

  @Override
  public long lostAt() {
    return visit == null ? Long.MAX_VALUE : visit.lostAt();
  }

  @Override
  public long guessWaitMillis() {
    return visit == null ? 0 : visit.enteredAt() - grantedAt;
  }

  @Override
  public boolean lacksOnlyAPlace() {
    return gate.lacksOnlyAPlace(this);
  }

  @Override
  public boolean wasCrowdedOut() {
    return visit != null && visit.wasCrowdedOut();
  }

  @Override
  public boolean isUnjudged() {
    return visit != null && visit.isUnjudged();
  }

  @Override
  public void blameGuesses(long now) {
    if (visit != null) {
      visit.blameGuesses(now);
    }
  }

  @Override
  public void settle(boolean needed, long now) {
    gate.settle(this, needed, now);
  }

  @Override
  public void end(@Nullable Outcome outcome, long tookMillis, long now) {
    gate.end(this, outcome, tookMillis, now).forEach(Runnable::run);
  }
}
