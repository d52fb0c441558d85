package dev.forkline.core.shard;

import static java.util.Objects.requireNonNull;

import dev.forkline.core.protocol.KeyMessage;
import dev.forkline.core.state.Doubt;
import dev.forkline.core.state.Write;
import dev.forkline.core.state.WriteId;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A step's wait for a shared key: to be granted it, or to get the reply of the write that was. */
final class KeyClaim {
  static final long REPEAT_MILLIS = 1000;

  /** A doubt lasts until a person comes. This is still within a sharer's wait for a resolve. */
  private static final long REPEAT_IN_DOUBT_MILLIS = 2000;

  private final Context context;
  private final Run run;
  private final KeyMessage.Claim claim;
  private final long since;

  /** Null until it has had an answer of its own, which no older news may stand in for. */
  private @Nullable KeyQueue queue;

  private long repeatAt;
  private boolean granted;
  private KeyMessage.@Nullable Shared shared;
  private @Nullable Doubt doubt;

  KeyClaim(Context context, Run run, Write.Order order, long windowMillis) {
    this.context = context;
    this.run = run;
    since = context.now();
    claim = new KeyMessage.Claim(requireNonNull(order.sharedKey()), order.id(), windowMillis);
    // An earlier leader may have shown a doubt, which stands until the key's shard says otherwise.
    doubt = run.progress().doubt();
  }

  /** Sends the claim when that is due. It leaves only once the earlier steps are committed. */
  void repeat() {
    if (context.now() >= repeatAt) {
      long rest = doubt == null || queue == null ? REPEAT_MILLIS : REPEAT_IN_DOUBT_MILLIS;
      repeatAt = context.now() + rest;
      if (queue == null || queue.takeTurn(rest)) {
        context.tellKeyShard(claim);
      }
    }
    run.wakeAt(repeatAt);
  }

  void askNow() {
    repeatAt = 0;
    run.wake();
  }

  boolean isWaiting() {
    return !granted && shared == null && equals(run.claim());
  }

  void onGranted() {
    granted = true;
    run.wake();
    if (queue != null) {
      queue.passOn();
    }
  }

  void on(KeyMessage.Taken taken) {
    if (queue == null) {
      queue = isWaiting() ? KeyQueue.join(context, claim.key(), this) : null;
      show(taken.doubt());
    } else {
      queue.waiting().forEach(each -> each.show(taken.doubt()));
    }
  }

  private void show(@Nullable Doubt latest) {
    if (!Objects.equals(doubt, latest)) {
      doubt = latest;
      run.wake();
    }
  }

  void on(KeyMessage.Shared answer) {
    share(answer);
    for (KeyClaim other : queue == null ? List.<KeyClaim>of() : queue.waiting()) {
      // Of one that came after the write, only the key's shard knows if it was in the window.
      if (other.since <= answer.receipt().at()) {
        other.share(answer);
      }
    }
    if (queue != null) {
      queue.passOn();
    }
  }

  private void share(KeyMessage.Shared answer) {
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
