package dev.forkline.core.state;

import dev.forkline.core.codec.Formats;
import dev.forkline.core.codec.Since;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.Limits;
import org.jspecify.annotations.Nullable;

/**
 * A key that is granted to one write. It is open until that write is applied.
 *
 * @param revised set unless its text comes from the rules of release 0.1
 * @param keptUntil set if some who waited within its window may ask for its receipt after that
 * @param precursors set while it is open, if its write may have been made already
 * @param home for one that may be displaced, the digest of the key that its holder was granted
 */
public record SharedKey(
    KeyId id,
    WriteId holder,
    long windowMillis,
    @Nullable Receipt receipt,
    @Since(Formats.THIRD) @Nullable Boolean revised,
    @Since(Formats.THIRD) @Nullable Long keptUntil,
    @Since(Formats.FOURTH) @Nullable Precursors precursors,
    @Since(Formats.FIFTH) @Nullable String home) {

  public SharedKey(KeyId id, WriteId holder, long windowMillis, @Nullable Receipt receipt) {
    this(id, holder, windowMillis, receipt, null, null, null, null);
  }

  public SharedKey withReceipt(Receipt applied, @Nullable Long until) {
    return new SharedKey(id, holder, windowMillis, applied, revised, until, null, null);
  }

  /** The same, stored under another name. */
  public SharedKey movedTo(KeyId other) {
    return new SharedKey(
        other, holder, windowMillis, receipt, revised, keptUntil, precursors, home);
  }

  /** The same, so that it follows this key through a growth, whatever name it is stored under. */
  public SharedKey keptWith(KeyId key) {
    return keptWith(key.digest());
  }

  public SharedKey keptWith(String digest) {
    return new SharedKey(id, holder, windowMillis, receipt, revised, keptUntil, precursors, digest);
  }

  /** False if it may have been displaced from a key that nothing tells. */
  public boolean knowsItsShard() {
    return home != null || !mayBeDisplaced();
  }

  /** The one that needs it, if it {@link #knowsItsShard}. */
  public int shard(int shards) {
    return home == null ? id.shard(shards) : Sharding.shardOf(home, shards);
  }

  /**
   * What the holder sent and got, for all who share the key.
   *
   * @param at by when the write had been made
   * @param restored set if the cluster of a backup made it, although {@code at} may be later
   * @param earliestAt set if it may be as old as this, and only a person can tell
   * @param notBefore set if its tool may have replied as early as this, and not only at {@code at}
   * @param settledBy as for a {@link StepRecord}
   */
  public record Receipt(
      Json args,
      Json output,
      @Nullable String error,
      @Nullable Resolution resolved,
      long at,
      @Since(Formats.THIRD) @Nullable Boolean restored,
      @Since(Formats.FOURTH) @Nullable Long earliestAt,
      @Since(Formats.SIXTH) @Nullable Long notBefore,
      @Since(Formats.SIXTH) @Nullable String settledBy) {
    public Receipt(
        Json args, Json output, @Nullable String error, @Nullable Resolution resolved, long at) {
      this(args, output, error, resolved, at, null, null, null, null);
    }

    /** Stands for a write that may have been made by then, or never. Nobody can share it. */
    public static Receipt ofALostWrite(long latest) {
      long beforeAnyWindow = -Limits.MAX_DURATION_MILLIS;
      return new Receipt(
          Json.NULL, Json.NULL, null, null, latest, true, beforeAnyWindow, null, null);
    }

    public boolean isOfALostWrite() {
      return equals(ofALostWrite(at));
    }

    public Receipt between(long earliest, long latest) {
      Long differing = earliest < latest ? Long.valueOf(earliest) : null;
      return new Receipt(
          args, output, error, resolved, latest, restored, differing, notBefore, settledBy);
    }

    /** The same, made at an unknown time up to {@code latest}. */
    public Receipt madeBy(long latest, boolean maybeRestored) {
      long longAgo = Math.min(0, latest - 1);
      return new Receipt(
          args,
          output,
          error,
          resolved,
          latest,
          maybeRestored ? true : null,
          longAgo,
          null,
          settledBy);
    }
  }

  /** The earliest and the latest time at which some windows can end. */
  @Since(Formats.FOURTH)
  public record Ends(long earliest, long latest) {
    public static final Ends UNKNOWN = new Ends(0, Long.MAX_VALUE);

    public Ends and(Ends other) {
      return new Ends(Math.min(earliest, other.earliest), Math.max(latest, other.latest));
    }
  }

  /**
   * The writes of which the holder's may be a repeat.
   *
   * @param supplanted the one that had this very key, and gets it back if it is freed
   */
  @Since(Formats.FOURTH)
  public record Precursors(Ends ends, @Nullable WriteId supplanted) {}

  public boolean isOlder() {
    return revised == null;
  }

  /** False only if no later grant can move its receipt under another name, or has done. */
  public boolean mayBeDisplaced() {
    return receipt != null && (keptUntil != null || receipt.earliestAt() != null || isOlder());
  }

  /** Of its own window. */
  public Ends ends() {
    if (receipt == null) {
      return Ends.UNKNOWN;
    }
    Long earliestAt = receipt.earliestAt();
    return new Ends(earliestAt == null ? expiresAt() : earliestAt + windowMillis, expiresAt());
  }

  /** When the key may be deleted. */
  public long forgottenAt() {
    return keptUntil == null ? expiresAt() : Math.max(keptUntil, expiresAt());
  }

  /** A claim from then on may have come after the window, so it must not be answered by a share. */
  public long sharedUntil() {
    Long notBefore = receipt == null ? null : receipt.notBefore();
    return notBefore == null ? expiresAt() : notBefore + windowMillis;
  }

  /** When the key is free again: never while it is open. */
  public long expiresAt() {
    return receipt == null ? Long.MAX_VALUE : receipt.at() + windowMillis;
  }
}
