package dev.forkline.core.shard;

import dev.forkline.core.guard.CallGate;
import dev.forkline.core.guard.Quota;
import dev.forkline.core.guard.ToolId;
import dev.forkline.core.protocol.Outcome;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A gate that remembers what it is told about each call. */
final class Permits implements CallGate {
  /** For each speculative call that is settled, whether it was needed. */
  final List<Boolean> needed = new ArrayList<>();

  /** While true, confirmed calls queue. */
  boolean full;

  boolean hasTokens;

  /** Of each confirmed call that was asked for. */
  final List<Long> patientUntil = new ArrayList<>();

  /** While true, whoever asks whether a call was crowded out, or bids for a guess, meets a bug. */
  boolean broken;

  long guessWaitMillis;
  boolean refusingGuesses;
  boolean crowded;
  boolean guessed;
  boolean blamed;
  boolean takingRetries = true;
  boolean tookOver;

  /** Permits that have not ended, queued or granted. */
  int open;

  int dispatched;

  private final List<Runnable> queue = new ArrayList<>();

  void grantAll() {
    queue.forEach(Runnable::run);
    queue.clear();
  }

  @Override
  public void tookOver(int shard, long now) {
    tookOver = true;
  }

  @Override
  public Permit confirmed(Target target, long workflowStartedAt, Runnable onGrant, long now) {
    patientUntil.add(target.patientUntil());
    var permit = new Counted(!full);
    if (full) {
      queue.add(() -> permit.granted = true);
      queue.add(onGrant);
    }
    return permit;
  }

  @Override
  public boolean sharedItsLimitWithExtraCalls(Target target, long since) {
    return guessed;
  }

  @Override
  public boolean takesRetry(Target target, boolean rested, long now) {
    return takingRetries;
  }

  @Override
  public @Nullable Permit extra(Target target, Bid bid, long now) {
    failIfBroken();
    return refusingGuesses ? null : new Counted(true);
  }

  @Override
  public Permit adopted(ToolId tool, Quota quota, long now) {
    return new Counted(true);
  }

  private void failIfBroken() {
    if (broken) {
      throw new IllegalStateException("a planted bug");
    }
  }

  private final class Counted implements Permit {
    boolean granted;

    Counted(boolean granted) {
      this.granted = granted;
      open++;
    }

    @Override
    public boolean isGranted() {
      return granted;
    }

    @Override
    public void dispatched() {
      dispatched++;
    }

    @Override
    public long guessWaitMillis() {
      return guessWaitMillis;
    }

    @Override
    public boolean lacksOnlyAPlace() {
      return hasTokens && !isGranted();
    }

    @Override
    public boolean wasCrowdedOut() {
      failIfBroken();
      return crowded;
    }

    @Override
    public void blameGuesses(long now) {
      blamed = true;
    }

    @Override
    public void settle(boolean wasNeeded, long now) {
      needed.add(wasNeeded);
    }

    @Override
    public void end(@Nullable Outcome outcome, long tookMillis, long now) {
      open--;
    }
  }
}
