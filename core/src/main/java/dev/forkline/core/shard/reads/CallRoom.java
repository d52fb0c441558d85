package dev.forkline.core.shard.reads;

import dev.forkline.runbook.Json;
import org.jspecify.annotations.Nullable;

/** One call's part of its {@link StepRoom}. */
final class CallRoom {

  private final StepRoom step;
  private final int argsBytes;
  private long heldBytes;
  private long bytesPerAttempt;
  private boolean granted;

  /** The size of a result that gave way. The call is then made only once more, in its turn. */
  private int givenUpBytes;

  CallRoom(StepRoom step, Json args) {
    this.step = step;
    argsBytes = args.size();
  }

  StepRoom step() {
    return step;
  }

  /** Whether another attempt may start now. If not, a call in its turn is woken when it may. */
  boolean admits(boolean inTurn) {
    bytesPerAttempt = step.costOfCall(argsBytes, givenUpBytes);
    if (!inTurn) {
      granted = givenUpBytes == 0 && step.admitsEarly(bytesPerAttempt);
      return granted;
    }
    granted = step.admits(bytesPerAttempt);
    return granted;
  }

  /**
   * Whether a result may stay. {@code alone} says that its step waits for nothing else, and so
   * hands it on at once.
   */
  boolean keeps(Json result, boolean inTurn, boolean alone) {
    step.learn(result.size());
    boolean kept = (inTurn && alone) || step.keeps(result.size() - heldBytes, inTurn);
    givenUpBytes = kept ? givenUpBytes : result.size();
    return kept;
  }

  /** Says what the call holds now. */
  void hold(int openAttempts, @Nullable Json output) {
    long bytes = output != null ? output.size() : openAttempts * bytesPerAttempt;
    // Otherwise it would give back what has just been granted for another item, again and again.
    if (bytes != heldBytes || granted) {
      step.add(bytes - heldBytes);
    }
    heldBytes = bytes;
    granted = false;
  }
}
