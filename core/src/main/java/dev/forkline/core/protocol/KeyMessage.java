package dev.forkline.core.protocol;

import dev.forkline.core.state.Doubt;
import dev.forkline.core.state.KeyId;
import dev.forkline.core.state.SharedKey;
import dev.forkline.core.state.WriteId;
import org.jspecify.annotations.Nullable;

/** Between a workflow's shard and the shard that guards a shared key. */
public sealed interface KeyMessage {
  KeyId key();

  /** To the key's shard: a step wants the key. Repeated for as long as it waits. */
  record Claim(KeyId key, WriteId claimant, long windowMillis) implements KeyMessage {}

  /** To the holder: the key is yours. Repeated, as a question, for as long as the key is open. */
  record Granted(KeyId key, WriteId holder) implements KeyMessage {}

  /** To the key's shard: the holder's write is not settled. */
  record Unsettled(KeyId key, WriteId holder, int revision, @Nullable Doubt doubt)
      implements KeyMessage {}

  /** To the key's shard: the holder's write was applied or, without a receipt, never will be. */
  record Settled(KeyId key, WriteId holder, SharedKey.@Nullable Receipt receipt)
      implements KeyMessage {}

  /** To the holder: the key's shard has stored the receipt. */
  record Recorded(KeyId key, WriteId holder) implements KeyMessage {}

  /** To a claimant: another write holds the key, and may be in doubt. */
  record Taken(KeyId key, WriteId claimant, @Nullable Doubt doubt) implements KeyMessage {}

  /** To a claimant: another write was applied under this key. */
  record Shared(KeyId key, WriteId claimant, WriteId holder, SharedKey.Receipt receipt)
      implements KeyMessage {}
}
