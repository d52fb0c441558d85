package dev.forkline.core.shard.writes;

import dev.forkline.core.state.CallId;
import dev.forkline.core.state.WriteId;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The way to a write for a worker's digest, which names only the original that it is of. */
final class DigestWaits {
  private final Map<CallId, WriteId> byOriginal = new HashMap<>();
  private final Map<WriteId, CallId> byWrite = new HashMap<>();

  void expect(WriteId write, CallId original) {
    forget(write);
    byWrite.put(write, original);
    byOriginal.put(original, write);
  }

  @Nullable WriteId writeOf(CallId original) {
    return byOriginal.get(original);
  }

  void forget(WriteId write) {
    byOriginal.remove(byWrite.remove(write));
  }
}
