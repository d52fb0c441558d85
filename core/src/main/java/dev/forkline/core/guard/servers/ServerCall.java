package dev.forkline.core.guard.servers;

import static java.util.Objects.requireNonNullElse;

import dev.forkline.core.guard.servers.ServerMail.Load;
import dev.forkline.core.guard.servers.ServerMail.PathView;
import dev.forkline.core.protocol.Outcome;
import org.jspecify.annotations.Nullable;

/** One call at a server. Its gate's lock guards every field that changes. */
public final class ServerCall {
  static final long OPEN = -1;

  /** It ended in a way that says nothing of latency. */
  static final long UNTIMED = -2;

  /** A pause of some process can make a call this late. */
  private static final long LEAST_LOST_MILLIS = 1_000;

  private final ServerGate gate;
  final PathCalls path;
  final boolean guess;

  /** Whether it is an extra call that needs no guess. */
  boolean early;

  /** For a write that waits, when it began to. */
  long sentAt;

  /** Whether the ledger hears what becomes of it. */
  boolean sampled;

  /** This node's calls alone, until a view has said what the others had open. */
  Load load = new Load(1, 1);

  /** Whether guesses may have filled the server for it. It is set before the call leaves. */
  boolean crowded;

  /**
   * Whether it is a needed call that found the server near full, and would not have but for
   * guesses.
   */
  volatile boolean filledByGuesses;

  /** Whether it is a needed call that left with no recent news of the other nodes' calls. */
  boolean sentBlind;

  /** The extra calls that its own node had open as it left. */
  int extraBefore;

  /** Whether it is among the {@link UnjudgedCalls}. */
  volatile boolean unjudged;

  /** Null until it has ended. */
  volatile @Nullable Boolean crowdedOut;

  LossAtStake care = LossAtStake.NONE;
  long patientUntil;
  long tookMillis = OPEN;

  /** Whether it is a write that has had to wait for guesses. */
  boolean heldBack;

  /** Whether other calls have filled the server since. */
  boolean overtaken;

  /** Whether it is a write that has had to wait for {@link QueuedEarlyReads}. */
  boolean behindEarlyReads;

  boolean failed;
  boolean late;
  boolean counted;

  /** Set while it is a write that waits for guesses to leave. */
  volatile @Nullable Runnable onRoom;

  ServerCall(ServerGate gate, PathCalls path, boolean guess, long now) {
    this.gate = gate;
    this.path = path;
    this.guess = guess;
    sentAt = now;
  }

  /** When it will be overdue, if guesses may have crowded it out. Otherwise the end of time. */
  public long lostAt() {
    PathView view = path.view;
    if (!crowded || (view != null && view.overdueMillis() == 0)) {
      return Long.MAX_VALUE;
    }
    // A path's first view comes long before that.
    return sentAt + Math.max(LEAST_LOST_MILLIS, view == null ? 0 : view.overdueMillis());
  }

  /** Ask only once it has stopped waiting. */
  public long enteredAt() {
    return sentAt;
  }

  /** Of an open call, whose step may have given it up, this says what a failure would. */
  public boolean wasCrowdedOut() {
    return requireNonNullElse(crowdedOut, filledByGuesses);
  }

  public boolean isUnjudged() {
    return unjudged;
  }

  public void blameGuesses(long now) {
    gate.restFromGuesses(now);
  }

  public boolean isWaiting() {
    return onRoom != null;
  }

  /** The call has left the server. A null outcome says that nobody here follows it any longer. */
  public void end(@Nullable Outcome outcome, long took, long now) {
    gate.end(this, outcome, took, now);
  }
}
