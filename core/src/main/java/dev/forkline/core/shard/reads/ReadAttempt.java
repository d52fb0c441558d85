package dev.forkline.core.shard.reads;

import com.google.common.hash.Hashing;
import dev.forkline.core.guard.CallGate;
import dev.forkline.core.protocol.ToWorker;
import dev.forkline.core.protocol.Version;
import dev.forkline.core.shard.copies.Copy;
import dev.forkline.core.state.CallId;
import dev.forkline.core.state.WorkerId;
import org.jspecify.annotations.Nullable;

/** One try at a read, on one worker. */
final class ReadAttempt {
  /** Why it was made. To the gate, all that this leader makes but the first are extra calls. */
  enum Kind {
    /** In its step's turn. */
    CONFIRMED,

    /** Before that turn, on real results alone. */
    EARLY,

    GUESS,
    HEDGE,

    /** For a {@link CacheProbe}, and not for its step. */
    PROBE,

    ADOPTED
  }

  final CallId id;
  final WorkerId worker;
  final ReadCall call;
  final Kind kind;
  final boolean guessed;

  /** No later than the moment at which the worker really sent it. */
  final long sentAt;

  final CallGate.@Nullable Permit permit;

  /** Null until it has left, and if it was adopted. */
  ToWorker.@Nullable Read order;

  long repliedAt;
  long tookMillis;

  /** No earlier than the moment at which its tool replied. A pause runs from here. */
  long pausedAt;

  /** Its worker is out of touch. A result may still come, but nobody waits for it. */
  boolean lost;

  /** Its step's own time-out has passed. It keeps its place at the tool, but its reply is void. */
  boolean overdue;

  /** Whether another attempt at its read has been open beside it. */
  boolean doubled;

  /** Null unless this leader has seen it open. */
  @Nullable Copy copy;

  /** Null unless its worker has said whether a cache may have kept its reply. */
  @Nullable Boolean cacheable;

  /** Null unless it is a hedge, or has one. */
  @Nullable HedgedPair pair;

  /** Set while other workflows may be waiting for its reply. */
  @Nullable SharedAttempt offering;

  @Nullable CacheProbe probe;

  ReadAttempt(
      CallId id,
      WorkerId worker,
      ReadCall call,
      Kind kind,
      boolean guessed,
      long sentAt,
      CallGate.@Nullable Permit permit) {
    this.id = id;
    this.worker = worker;
    this.call = call;
    this.kind = kind;
    this.guessed = guessed;
    this.sentAt = sentAt;
    this.permit = permit;
  }

  Version version() {
    return probe == null ? call.version() : probe.version();
  }

  /** A cache buster that no other attempt has, in any cluster. */
  long ownBuster() {
    return Hashing.sipHash24()
        .newHasher()
        .putUnencodedChars(call.version().nonce())
        .putUnencodedChars(worker.incarnation())
        .putInt(id.shard())
        .putLong(id.term())
        .putLong(id.number())
        .hash()
        .asLong();
  }

  boolean isAtTool() {
    return repliedAt == 0 && !lost;
  }

  /** Whether it is known to have left before its step's turn. */
  boolean leftEarly() {
    return guessed || kind == Kind.EARLY;
  }

  /** An extra call from before this may have been asked of another state of the world. */
  long freshFrom() {
    return Math.min(call.followsFrom(), sentAt); // An early attempt is no copy of itself.
  }

  boolean wasCrowdedOut() {
    return kind == Kind.CONFIRMED && permit != null && permit.wasCrowdedOut();
  }

  /** Whether it may yet turn out that it {@link #wasCrowdedOut}. */
  boolean isUnjudged() {
    return kind == Kind.CONFIRMED && permit != null && permit.isUnjudged();
  }

  /** Tells the gate whether speculating paid. */
  void settle(boolean needed, long now) {
    if (permit != null && (kind == Kind.GUESS || kind == Kind.HEDGE)) {
      permit.settle(needed && kind == Kind.GUESS, now);
    }
  }
}
