package dev.forkline.core.shard;

import static java.util.Objects.requireNonNull;

import dev.forkline.core.protocol.KeyMessage;
import dev.forkline.core.state.Doubt;
import dev.forkline.core.state.Write;
import dev.forkline.core.state.WriteId;
import org.jspecify.annotations.Nullable;

/** A step's wait for a shared key: to be granted it, or to get the reply of the write that was. */
final class KeyClaim {
  static final long REPEAT_MILLIS = 1000;

  private final Context context;
  private final Run run;
  private final KeyMessage.Claim claim;
  private long repeatAt;
  private boolean granted;
  private KeyMessage.@Nullable Shared shared;
  private @Nullable Doubt doubt;

  KeyClaim(Context context, Run run, Write.Order order, long windowMillis) {
    this.context = context;
    this.run = run;
    claim = new KeyMessage.Claim(requireNonNull(order.sharedKey()), order.id(), windowMillis);
    // An earlier leader may have shown a doubt, which stands until the key's shard says otherwise.
    doubt = run.progress().doubt();
  }

  /** Sends the claim when that is due. It leaves only once the earlier steps are committed. */
  void repeat() {
    if (context.now() >= repeatAt) {
      repeatAt = context.now() + REPEAT_MILLIS;
      context.tellKeyShard(claim);
    }
    run.wakeAt(repeatAt);
  }

  void onGranted() {
    granted = true;
    run.wake();
  }

  void on(KeyMessage.Taken taken) {
    doubt = taken.doubt();
    run.wake();
  }

  void on(KeyMessage.Shared answer) {
    shared = answer;
    run.wake();
  }

  WriteId claimant() {
    return claim.claimant();
  }

  boolean isGranted() {
    return granted;
  }

  KeyMessage.@Nullable Shared shared() {
    return shared;
  }

  @Nullable Doubt doubt() {
    return doubt;
  }
}
