package dev.forkline.core.shard;

import dev.forkline.core.codec.Formats;
import dev.forkline.core.protocol.KeyMessage;
import dev.forkline.core.state.Doubt;
import dev.forkline.core.state.KeyId;
import dev.forkline.core.state.WriteId;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A step's wait for a shared key: to be granted it, or to get the reply of the write that was. It
 * asks once, and the key's shard tells it of each change.
 */
final class KeyClaim {
  private final Context context;
  private final Run run;
  private KeyMessage.Claim claim;
  private long askAt;
  private boolean asked;
  private boolean granted;
  private boolean clearing;
  private KeyMessage.@Nullable Shared shared;
  private @Nullable Doubt doubt;

  KeyClaim(Context context, Run run, KeyId key, WriteId write, long windowMillis) {
    this.context = context;
    this.run = run;
    String runbook = context.hasFormat(Formats.THIRD) ? run.prefix().submission().runbook() : null;
    claim = new KeyMessage.Claim(key, write, windowMillis, runbook, null, null);
    // An earlier leader may have shown a doubt, which stands until the key's shard says otherwise.
    doubt = run.progress().doubt();
  }

  /** Sends the claim if that is due. It leaves only once the earlier steps are committed. */
  void ask() {
    if (context.now() >= askAt) {
      askAt = context.keyLinks.repeatAt();
      if (!asked && claim.runbook() != null) {
        // If it shows a doubt, it has waited before. The log has only its turn's time.
        claim = claim.waitingSince(doubt == null ? context.now() : run.prefix().confirmedAt());
      }
      asked = true;
      context.tellKeyShard(claim.key(), claim);
    }
    run.wakeAt(askAt);
  }

  /** Gives up its place in the queue, and the key if it has been granted. */
  void withdraw() {
    if (context.keyLinks.isReliable() && (granted || (asked && shared == null))) {
      context.tellKeyShard(claim.key(), new KeyMessage.Withdrawn(claim.key(), claim.claimant()));
    }
    asked = false;
    askAt = 0;
  }

  void onNewLeader(int shard) {
    if (claim.key().shard(context.seat.shards()) == shard) {
      askAt = 0;
      run.wake();
    }
  }

  /** A person's word on the doubt, which is on its way to the holder, covers the later writes. */
  void clearOnceSettled() {
    clearing = true;
  }

  /** Cleared any sooner, a step could carry on past a doubt that nobody has settled. */
  private void leaveDoubt() {
    if (clearing) {
      clearing = false;
      run.logbook().clear();
    }
  }

  void onGranted() {
    leaveDoubt();
    granted = true;
    run.wake();
  }

  void on(KeyMessage.Taken taken) {
    if (!Objects.equals(doubt, taken.doubt())) {
      leaveDoubt();
      doubt = taken.doubt();
      run.wake();
    }
  }

  void on(KeyMessage.Shared answer) {
    leaveDoubt();
    shared = answer;
    run.wake();
  }

  /** An earlier leader may have evaluated another key for the same write. */
  boolean isOf(WriteId write, KeyId key) {
    return claim.claimant().equals(write) && claim.key().equals(key);
  }

  boolean isHeld() {
    KeyId key = claim.key();
    String runbook = run.prefix().submission().runbook();
    return context.node.catalog().holds(key.namespace(), runbook, key.tool());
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
