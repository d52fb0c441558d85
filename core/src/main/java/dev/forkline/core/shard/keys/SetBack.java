package dev.forkline.core.shard.keys;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.forkline.core.shard.term.Context;
import dev.forkline.core.state.KeyId;
import dev.forkline.core.state.SharedKey;
import java.util.ArrayList;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Dates receipts from before the cluster's time was set back. Left as it is, such a receipt would
 * hold its key until the time has caught up with it, and for one more window then.
 */
final class SetBack {
  /** No two clocks of a cluster differ by so much. */
  private static final long AHEAD_MILLIS = 10_000;

  private final Context context;

  SetBack(Context context) {
    this.context = context;
  }

  /** By ending a clock's lead, or by restoring the backup of a cluster whose clocks ran fast. */
  boolean mayHaveHappened() {
    return context.node.reachedBeforeStart() > context.seatedAt()
        || context.node.catalog().restore() != null;
  }

  boolean isAhead(long time) {
    return isAhead(time, context.now());
  }

  private static boolean isAhead(long time, long now) {
    return time - AHEAD_MILLIS > now;
  }

  /** Names each stored key whose receipt is ahead, in a later event. */
  void findKeys(Consumer<KeyId> then) {
    long now = context.now();
    var found = new ArrayList<KeyId>();
    AppliedKeys.scan(
        context,
        key -> {
          if (isAhead(requireNonNull(key.receipt()).at(), now)) {
            found.add(key.id());
          }
        },
        () -> found.forEach(id -> context.soon(() -> then.accept(id))));
  }

  /** A key of the store, as it is to be judged. */
  @Nullable SharedKey stored(KeyId id) {
    SharedKey key = context.store.key(id);
    return key == null ? null : redated(key, context.seatedAt());
  }

  /**
   * A receipt that is ahead is of unknown age. Its write was made by {@code madeBy}, and a whole
   * window earlier if that had closed before the time was set back. It is kept for as long as ever.
   */
  SharedKey redated(SharedKey key, long madeBy) {
    SharedKey.Receipt receipt = key.receipt();
    if (receipt == null || !isAhead(receipt.at())) {
      return key;
    }
    long skew = context.seat.skewMillis();
    boolean hadClosed = key.expiresAt() + skew <= context.node.reachedBeforeStart();
    long latest = hadClosed ? madeBy - key.windowMillis() - skew : madeBy;
    boolean restored = context.node.catalog().restore() != null;
    SharedKey dated = key.withReceipt(receipt.madeBy(latest, restored), key.forgottenAt());
    return key.knowsItsShard()
        ? dated.keptWith(requireNonNullElse(key.home(), key.id().digest()))
        : dated;
  }
}
