package dev.forkline.core.shard.keys;

import dev.forkline.core.shard.term.Context;
import dev.forkline.core.shard.term.PendingFacts;
import dev.forkline.core.state.SharedKey;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A shard can hold a million applied keys, so its leader has another thread read them. */
final class AppliedKeys {
  private AppliedKeys() {}

  /** {@code reader} runs on that thread, and {@code then} in a later event. */
  static void scan(Context context, Consumer<SharedKey> reader, Runnable then) {
    var failure = new AtomicReference<@Nullable RuntimeException>();
    context.aside(
        PendingFacts.SHARD,
        () -> {
          try {
            context.store.eachAppliedKey(reader);
          } catch (RuntimeException e) {
            failure.set(e);
          }
        },
        () -> {
          RuntimeException thrown = failure.get();
          if (thrown != null) {
            throw thrown;
          }
          then.run();
        });
  }
}
