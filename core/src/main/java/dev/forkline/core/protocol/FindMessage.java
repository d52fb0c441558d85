package dev.forkline.core.protocol;

import dev.forkline.core.codec.Formats;
import dev.forkline.core.codec.Since;
import dev.forkline.core.state.KeyId;
import dev.forkline.runbook.Json;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Asks those who wait for a shared key whether they can use the output that its holder's check has
 * found. None changes anything. {@code name} ties an answer to its question.
 */
public sealed interface FindMessage {
  /** To the key's shard. */
  @Since(Formats.SIXTH)
  record WhereWaiting(int from, String name, KeyId key) implements FindMessage {}

  @Since(Formats.SIXTH)
  record WaitingIn(String name, List<Integer> shards) implements FindMessage {}

  /** To each of those shards. */
  @Since(Formats.SIXTH)
  record TryFind(int from, String name, KeyId key, Json output) implements FindMessage {}

  @Since(Formats.SIXTH)
  record FindTried(int from, String name, @Nullable String flaw) implements FindMessage {}
}
