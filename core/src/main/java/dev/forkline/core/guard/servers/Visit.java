package dev.forkline.core.guard.servers;

import dev.forkline.core.guard.servers.ServerMail.Load;
import dev.forkline.core.protocol.Outcome;
import org.jspecify.annotations.Nullable;

/** One call at a server. Its gate's lock guards every field that changes. */
public final class Visit {
  static final long OPEN = -1;

  /** It ended in a way that says nothing of latency. */
  static final long UNTIMED = -2;

  private final ServerGate gate;
  final PathCalls path;
  final boolean guess;
  final long sentAt;

  /** Whether the ledger hears what becomes of it. */
  final boolean sampled;

  /** This node's calls alone, until a view has said what the others had open. */
  Load load;

  long tookMillis = OPEN;
  boolean failed;
  boolean counted = true;

  /** Set while it is a write that waits for guesses to leave. */
  volatile @Nullable Runnable onRoom;

  Visit(ServerGate gate, PathCalls path, boolean guess, boolean sampled, Load load, long now) {
    this.gate = gate;
    this.path = path;
    this.guess = guess;
    this.sampled = sampled;
    this.load = load;
    sentAt = now;
  }

  public boolean isWaiting() {
    return onRoom != null;
  }

  /** The call has left the server. A null outcome says that nobody here follows it any longer. */
  public void end(@Nullable Outcome outcome, long took) {
    gate.end(this, outcome, took);
  }
}
