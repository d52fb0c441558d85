package dev.forkline.core.protocol;

import dev.forkline.core.codec.Formats;
import dev.forkline.core.codec.Since;
import dev.forkline.core.state.Doubt;
import dev.forkline.core.state.KeyId;
import dev.forkline.core.state.SharedKey;
import dev.forkline.core.state.WriteId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Between a workflow's shard and the shard that guards a shared key. Each is safe to repeat. */
public sealed interface KeyMessage {
  /** The size of the JSON values in it. */
  default long valueBytes() {
    if (this instanceof OfFind(FindMessage.TryFind question)) {
      return question.output().size();
    }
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
   * @param shards the count by which it was addressed, if the cluster has ever grown
   */
  @Since(Formats.SECOND)
  record Numbered(
      int from,
      long term,
      long number,
      long oldest,
      @Nullable KeyMessage message,
      @Since(Formats.FOURTH) @Nullable Integer shards)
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
   * @param former set by a leader of release 0.2, if this is only how it infers that release 0.1
   *     spelt the step's key. It is never granted
   * @param doubted the holder whose doubt its step shows
   * @param restoredAt set if its turn came before that restore. For a write of the old cluster, it
   *     has waited since then
   * @param spelling set if the same write may have been made under another text
   * @param included the included runbooks that its step is in, if any
   */
  record Claim(
      KeyId key,
      WriteId claimant,
      long windowMillis,
      @Since(Formats.THIRD) @Nullable String runbook,
      @Since(Formats.THIRD) @Nullable Long since,
      @Since(Formats.THIRD) @Nullable Boolean former,
      @Since(Formats.THIRD) @Nullable WriteId doubted,
      @Since(Formats.THIRD) @Nullable Long restoredAt,
      @Since(Formats.FOURTH) @Nullable Spelling spelling,
      @Since(Formats.SIXTH) @Nullable List<String> included)
      implements KeyMessage {
    /**
     * That of a held step, which wants only a receipt of the cluster of a backup. It needs format
     * 5.
     */
    public boolean onlyLooks() {
      return since == null && restoredAt != null;
    }

    public Claim waitingSince(long time) {
      return with(time, doubted, restoredAt);
    }

    public Claim looking(long restore) {
      return with(null, null, restore);
    }

    public Claim fromBeforeRestore(@Nullable Long at) {
      return with(since, doubted, at);
    }

    public Claim showing(WriteId holder) {
      return with(since, holder, restoredAt);
    }

    private Claim with(@Nullable Long began, @Nullable WriteId holder, @Nullable Long at) {
      return new Claim(
          key, claimant, windowMillis, runbook, began, former, holder, at, spelling, included);
    }
  }

  /**
   * Of a key that is computed, which release 0.1 may have spelt otherwise.
   *
   * @param older whether it reads values that the rules of that release have computed
   */
  @Since(Formats.FOURTH)
  record Spelling(String argsDigest, boolean older) {}

  /**
   * To the holder: the key is yours. It also asks how the write stands.
   *
   * @param mayRepeat set if only a person can tell whether the write has been made already
   */
  record Granted(KeyId key, WriteId holder, @Since(Formats.FOURTH) @Nullable Boolean mayRepeat)
      implements KeyMessage {}

  /**
   * To the key's shard: the holder's write is not settled.
   *
   * @param windowMillis set if that shard may have lost its grant, and is then to make it again
   */
  record Unsettled(
      KeyId key,
      WriteId holder,
      int revision,
      @Nullable Doubt doubt,
      @Since(Formats.SIXTH) @Nullable Long windowMillis)
      implements KeyMessage {}

  /** To the key's shard: the holder's write was applied or, without a receipt, never will be. */
  record Settled(KeyId key, WriteId holder, SharedKey.@Nullable Receipt receipt)
      implements KeyMessage {}

  /** To the holder: the key's shard has stored the receipt. */
  record Recorded(KeyId key, WriteId holder) implements KeyMessage {}

  /** To a claimant: another write holds the key, and may be in doubt. */
  record Taken(KeyId key, WriteId claimant, @Nullable Doubt doubt) implements KeyMessage {}

  /** To a leader of release 0.2: nobody holds this former spelling, and nobody will. */
  @Since(Formats.THIRD)
  record Vacant(KeyId key, WriteId claimant) implements KeyMessage {}

  /** To a claimant: another write was applied under this key. */
  record Shared(KeyId key, WriteId claimant, WriteId holder, SharedKey.Receipt receipt)
      implements KeyMessage {}

  /**
   * To every shard: which of your keys has release 0.1 spelt?
   *
   * @param closing whether it must first stop resuming workflows that could make another
   */
  @Since(Formats.FOURTH)
  record Survey(int from, String name, boolean closing) implements KeyMessage {}

  /**
   * Those that are open or in their windows.
   *
   * @param mayGrow whether one of its workflows may yet make another
   */
  @Since(Formats.FOURTH)
  record Surveyed(int from, String name, List<ToolKeys> tools, boolean mayGrow)
      implements KeyMessage {}

  /** When one tool's keys end. */
  @Since(Formats.FOURTH)
  record ToolKeys(String namespace, String tool, SharedKey.Ends ends) {
    public ToolKeys and(ToolKeys more) {
      return new ToolKeys(namespace, tool, ends.and(more.ends));
    }
  }

  /** To every shard: none has such a key, or will. */
  @Since(Formats.FOURTH)
  record NoOlderKeys() implements KeyMessage {}

  /** It goes with the keys' messages, so that a backup's shards agree on locks too. */
  @Since(Formats.SIXTH)
  record OfLock(LockMessage message) implements KeyMessage {}

  /** About an output that a check has found. */
  @Since(Formats.SIXTH)
  record OfFind(FindMessage message) implements KeyMessage {}
}
