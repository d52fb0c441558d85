package dev.forkline.core.shard.keys;

import static java.util.Objects.requireNonNull;

import dev.forkline.core.protocol.KeyMessage;
import dev.forkline.core.shard.progress.Prefix;
import dev.forkline.core.shard.term.Context;
import dev.forkline.core.shard.term.Digests;
import dev.forkline.core.state.KeyId;
import dev.forkline.runbook.expression.Dialect;
import dev.forkline.runbook.key.KeyBasis;
import dev.forkline.runbook.model.Invocation;
import dev.forkline.runbook.model.Step;
import org.jspecify.annotations.Nullable;

/**
 * The shared key that one write asks for.
 *
 * @param spelling set if the same write may have been made under another text
 */
public record WantedKey(String text, KeyId id, KeyMessage.@Nullable Spelling spelling) {
  /** Null unless this call of the step has a shared key. */
  public static @Nullable WantedKey of(Context context, Prefix prefix, Step step, Invocation call) {
    String text = call.sharedKey();
    if (text == null) {
      return null;
    }
    boolean began = prefix.dialect() == Dialect.ORIGINAL;
    KeyBasis basis =
        began || !OlderKeys.haveEnded(context)
            ? KeyBasis.of(prefix.runbook(), step, prefix::pinnedTool)
            : KeyBasis.PLAIN;
    // Its text may be that of another key altogether, which it must neither share nor take.
    boolean older = began && basis == KeyBasis.DERIVED;
    return new WantedKey(
        text,
        id(prefix, step, older ? Digests.of("older", text) : Digests.of(text)),
        basis == KeyBasis.PLAIN
            ? null
            : new KeyMessage.Spelling(Digests.ofValue(call.args()), older));
  }

  private static KeyId id(Prefix prefix, Step step, String digest) {
    return new KeyId(prefix.submission().key().namespace(), requireNonNull(step.tool()), digest);
  }
}
