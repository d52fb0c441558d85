package dev.forkline.core.protocol;

import dev.forkline.core.codec.Formats;
import dev.forkline.core.codec.Since;
import dev.forkline.core.state.Migrations;
import dev.forkline.runbook.Json;
import org.jspecify.annotations.Nullable;

/** What became of one attempt. Reasons are shown to users, and never hold a secret. */
public sealed interface Outcome {
  /**
   * An early read has been sent on to a GET, which a cache may keep, or its cache buster may have
   * changed the answer. Its tool has not failed.
   */
  static Outcome awaitingItsTurn() {
    return new NotApplied("an early call does not follow a 303", 0, false);
  }

  /** The same, since a cache has shown itself to a call with a buster. */
  static Outcome metACache() {
    return new NotApplied("an early call has met a cache", 0, false);
  }

  /** Whether it is one of those two. */
  default boolean awaitsItsTurn() {
    return this instanceof NotApplied && (equals(awaitingItsTurn()) || equals(metACache()));
  }

  /** The request never left. Workers of every release say that in these words. */
  static Outcome noConnection(String authority, String why) {
    return new NotApplied("no connection to " + authority + ": " + why, 0, false);
  }

  /** Whether it is such a one. */
  default boolean gotNoConnection() {
    return this instanceof NotApplied it && it.reason().startsWith("no connection to ");
  }

  /** The size of its output, if it has one. */
  default int bytes() {
    return this instanceof Succeeded success ? success.output().size() : 0;
  }

  /** An equal one, whose output takes less room. */
  default Outcome compressed() {
    return this instanceof Succeeded(var output, var error, var cacheable)
        ? new Succeeded(output.compressed(), error, cacheable)
        : this;
  }

  /** The pause that its tool asked for, or 0. */
  default long retryAfterMillis() {
    return 0;
  }

  /** As a node of release 0.3 or before can read it. */
  default Outcome inFifthFormat() {
    return switch (this) {
      case Succeeded(var output, var error, _) -> new Succeeded(output, error);
      case Rejected(var reason, boolean conflict, _) -> new Rejected(reason, conflict);
      default -> this;
    };
  }

  /**
   * A 2xx reply.
   *
   * @param error set for a write whose reply could not be used
   * @param cacheable whether a cache may have kept a read's reply; null if its worker cannot tell
   */
  record Succeeded(
      Json output, @Nullable String error, @Since(Formats.SIXTH) @Nullable Boolean cacheable)
      implements Outcome {
    public Succeeded(Json output, @Nullable String error) {
      this(output, error, null);
    }

    public static Succeeded with(Json output, boolean cacheable) {
      return new Succeeded(output, null, cacheable);
    }
  }

  /**
   * Nothing happened, and a retry may work: no connection, a 429, or a {@code not_applied} status.
   *
   * @param throttled whether the tool said that it has too much to do
   */
  record NotApplied(String reason, long retryAfterMillis, boolean throttled) implements Outcome {}

  /**
   * Nothing happened, and a retry would not help.
   *
   * @param conflict marks a 409
   * @param status of the reply that refused a write; null if none did, or its worker is older
   */
  record Rejected(String reason, boolean conflict, @Since(Formats.SIXTH) @Nullable Integer status)
      implements Outcome {
    public Rejected(String reason, boolean conflict) {
      this(reason, conflict, null);
    }

    /** By a 409 or a 422, a tool may say that it knows the key for another request. */
    public boolean mayBeAboutItsKey() {
      return conflict || (status != null ? status == 422 : Migrations.saysUnprocessable(reason));
    }
  }

  /** A time-out, a broken connection, a 408 or a 5xx. */
  record Unknown(String reason, long retryAfterMillis) implements Outcome {}

  /** The worker has not sent this attempt, and never will. */
  record NotSent() implements Outcome {}
}
