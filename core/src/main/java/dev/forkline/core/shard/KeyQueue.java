package dev.forkline.core.shard;

import dev.forkline.core.state.KeyId;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * This shard's claims that have been told that one key is taken. The key's shard pushes each change
 * to whoever has asked lately, and may lose it. So one of these keeps asking, and tells the others.
 */
final class KeyQueue {
  private final Context context;
  private final KeyId key;
  private final Set<KeyClaim> claims = new LinkedHashSet<>();
  private final Alarms.Alarm sweep;
  private long askAt;

  private KeyQueue(Context context, KeyId key) {
    this.context = context;
    this.key = key;
    sweep = context.alarms.make(this::sweep);
  }

  /** Adds a claim to its key's queue. */
  static KeyQueue join(Context context, KeyId key, KeyClaim claim) {
    KeyQueue queue = context.keyQueues.computeIfAbsent(key, _ -> new KeyQueue(context, key));
    queue.claims.add(claim);
    queue.sweep.ringBy(context.now() + KeyClaim.REPEAT_MILLIS);
    return queue;
  }

  /** Whether the caller is to ask for all, after which nobody need for so long. */
  boolean takeTurn(long restMillis) {
    boolean due = context.now() >= askAt;
    askAt = due ? context.now() + restMillis : askAt;
    return due;
  }

  List<KeyClaim> waiting() {
    claims.removeIf(claim -> !claim.isWaiting());
    return List.copyOf(claims);
  }

  /** Has the first in line ask now, because the one that was asking has got the key. */
  void passOn() {
    askAt = 0;
    claims.stream().filter(KeyClaim::isWaiting).findFirst().ifPresent(KeyClaim::askNow);
  }

  private void sweep() {
    if (waiting().isEmpty()) {
      context.keyQueues.remove(key);
    } else {
      sweep.ringBy(context.now() + KeyClaim.REPEAT_MILLIS);
    }
  }
}
