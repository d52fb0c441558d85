package dev.forkline.core.protocol;

import dev.forkline.core.codec.Formats;
import dev.forkline.core.codec.Since;
import dev.forkline.core.state.Doubt;
import dev.forkline.core.state.KeyId;
import dev.forkline.core.state.SharedKey;
import dev.forkline.core.state.WriteId;
import org.jspecify.annotations.Nullable;

/** Between a workflow's shard and the shard that guards a shared key. Each is safe to repeat. */
public sealed interface KeyMessage {
  /** The size of the JSON values in it. */
  default long valueBytes() {
    SharedKey.Receipt receipt =
        switch (this) {
          case Settled settled -> settled.receipt();
          case Shared shared -> shared.receipt();
          default -> null;
        };
    return receipt == null ? 0 : (long) receipt.args().size() + receipt.output().size();
  }

  /**
   * Another message, which its sender repeats until it is {@link Received}.
   *
   * @param oldest the first number that the sender has no receipt for
   * @param message null in a new leader's greeting
   */
  @Since(Formats.SECOND)
  record Numbered(int from, long term, long number, long oldest, @Nullable KeyMessage message)
      implements KeyMessage {}

  /** The leader of {@code from} has had every message of one sender up to {@code number}. */
  @Since(Formats.SECOND)
  record Received(int from, long term, long sendersTerm, long number) implements KeyMessage {}

  /** To the key's shard: a step no longer wants the key. */
  @Since(Formats.SECOND)
  record Withdrawn(KeyId key, WriteId claimant) implements KeyMessage {}

  /**
   * To the key's shard: a step of this runbook wants the key.
   *
   * @param since when it began to wait, under whichever leader
   * @param former set if this is only how an earlier format spelt the step's key. It is then never
   *     granted, and is {@link Vacant} unless it was granted under such a format
   * @param doubted the holder whose doubt its step shows
   * @param restoredAt set if its turn came before that restore. For a write of the old cluster, it
   *     has waited since then
   */
  record Claim(
      KeyId key,
      WriteId claimant,
      long windowMillis,
      @Since(Formats.THIRD) @Nullable String runbook,
      @Since(Formats.THIRD) @Nullable Long since,
      @Since(Formats.THIRD) @Nullable Boolean former,
      @Since(Formats.THIRD) @Nullable WriteId doubted,
      @Since(Formats.THIRD) @Nullable Long restoredAt)
      implements KeyMessage {
    public Claim(KeyId key, WriteId claimant, long windowMillis) {
      this(key, claimant, windowMillis, null, null, null);
    }

    public Claim(
        KeyId key,
        WriteId claimant,
        long windowMillis,
        @Nullable String runbook,
        @Nullable Long since,
        @Nullable Boolean former) {
      this(key, claimant, windowMillis, runbook, since, former, null, null);
    }

    public Claim waitingSince(long time) {
      return new Claim(key, claimant, windowMillis, runbook, time, former, doubted, restoredAt);
    }

    public Claim fromBeforeRestore(@Nullable Long at) {
      return new Claim(key, claimant, windowMillis, runbook, since, former, doubted, at);
    }

    public Claim showing(WriteId holder) {
      return new Claim(key, claimant, windowMillis, runbook, since, former, holder, restoredAt);
    }
  }

  /** To the holder: the key is yours. It also asks how the write stands. */
  record Granted(KeyId key, WriteId holder) implements KeyMessage {}

  /**
   * To the key's shard: the holder's write is not settled.
   *
   * @param argsDigest set if its workflow is of an earlier format, whose keys may be coarser
   */
  record Unsettled(
      KeyId key,
      WriteId holder,
      int revision,
      @Nullable Doubt doubt,
      @Since(Formats.THIRD) @Nullable String argsDigest)
      implements KeyMessage {}

  /** To the key's shard: the holder's write was applied or, without a receipt, never will be. */
  record Settled(KeyId key, WriteId holder, SharedKey.@Nullable Receipt receipt)
      implements KeyMessage {}

  /** To the holder: the key's shard has stored the receipt. */
  record Recorded(KeyId key, WriteId holder) implements KeyMessage {}

  /** To a claimant: another write holds the key, and may be in doubt. */
  record Taken(
      KeyId key,
      WriteId claimant,
      @Nullable Doubt doubt,
      @Since(Formats.THIRD) @Nullable String argsDigest)
      implements KeyMessage {
    public Taken(KeyId key, WriteId claimant, @Nullable Doubt doubt) {
      this(key, claimant, doubt, null);
    }
  }

  /** To a claimant: nobody holds this former spelling of its key, and nobody will. */
  @Since(Formats.THIRD)
  record Vacant(KeyId key, WriteId claimant) implements KeyMessage {}

  /** To a claimant: another write was applied under this key. */
  record Shared(KeyId key, WriteId claimant, WriteId holder, SharedKey.Receipt receipt)
      implements KeyMessage {}
}
