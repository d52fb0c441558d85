package dev.forkline.core.shard.turns;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.forkline.core.protocol.KeyMessage;
import dev.forkline.core.shard.keys.WantedKey;
import dev.forkline.core.shard.term.Context;
import dev.forkline.core.shard.term.ShardMail;
import dev.forkline.core.state.Doubt;
import dev.forkline.core.state.KeyId;
import dev.forkline.core.state.Restore;
import dev.forkline.core.state.WriteId;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A step's wait for a shared key: to be granted it, or to get the reply of the write that was. It
 * asks once, and the key's shard tells it of each change.
 */
public final class KeyClaim {
  private static final long VERDICT_MILLIS = 5000;

  private final Context context;
  private final ShardMail mail;
  private final TurnHost host;
  private final WritePlace place;
  private KeyMessage.Claim claim;

  /** When it began to wait, under whichever leader. A held write does not wait. */
  private @Nullable Long since;

  private long verdictDueBy;
  private boolean asked;

  /** Whether the key's present leader has been asked. */
  private boolean sent;

  private boolean looked;

  private boolean clearing;

  /** The word was "applied", so it does not cover a write of this step's own. */
  private boolean sendsNothing;

  private KeyMessage.@Nullable Granted grant;
  private KeyMessage.@Nullable Shared shared;
  private @Nullable Doubt doubt;

  KeyClaim(TurnParts parts, WritePlace place, WantedKey key, WriteId write, long windowMillis) {
    context = parts.context();
    mail = parts.mail();
    host = parts.host();
    this.place = place;
    String runbook = host.prefix().submission().runbook();
    List<String> included = host.prefix().runbook().includedAround(write.step());
    claim =
        new KeyMessage.Claim(
            key.id(),
            write,
            windowMillis,
            runbook,
            null,
            null,
            null,
            null,
            key.spelling(),
            included.isEmpty() ? null : included);
    // An earlier leader may have shown a doubt, which stands until the key's shard says otherwise.
    doubt = place.shownDoubt();
    since = place.keyWaitedSince();
    if (since == null && doubt != null) {
      since = host.prefix().confirmedAt(); // An earlier format logged only its turn's time.
    }
  }

  /** Sends the claim if that is due. It leaves only once the earlier steps are committed. */
  void ask() {
    if (sent) {
      return;
    }
    if (!asked) {
      since = requireNonNullElse(since, context.now());
      claim = claim.waitingSince(since).fromBeforeRestore(restoredAt());
    }
    asked = true;
    sent = true;
    mail.tellKeyShard(claim.key(), doubt == null ? claim : claim.showing(doubt.write()));
  }

  /** No hold ends its wait for a write of the old cluster, if its turn had come there. */
  private @Nullable Long restoredAt() {
    Restore restore = context.node.catalog().restore();
    return restore != null
            && host.prefix().submission().startedAt() <= restore.at()
            && place.turnCameAt() <= restore.at()
        ? Long.valueOf(restore.at())
        : null;
  }

  /** Gives up its place in the queue, and the key if it has been granted. */
  void withdraw() {
    if (grant != null || (asked && shared == null)) {
      mail.tellKeyShard(claim.key(), new KeyMessage.Withdrawn(claim.key(), claim.claimant()));
    }
    asked = false;
    sent = false;
  }

  void onHeld() {
    withdraw();
    since = null;
    place.noteKeyWait(null);
    look();
  }

  /** A hold can outlast the receipt of a write that the cluster of a backup has made. */
  private void look() {
    Long restoredAt = looked ? null : restoredAt();
    if (restoredAt != null) {
      looked = true;
      mail.tellKeyShard(claim.key(), claim.looking(restoredAt));
    }
  }

  /** Its write is logged with the key. */
  void onUsed() {
    clear();
  }

  public void onNewLeader(int shard) {
    if (claim.key().shard(context.seat.shards()) == shard) {
      sent = false;
      looked = false;
      host.wake();
    }
  }

  /**
   * A person's word that would cover the later writes is on its way to the holder, who may refuse
   * it. If the step went on meanwhile, its next write would ask again.
   */
  public void awaitVerdict() {
    verdictDueBy = context.now() + VERDICT_MILLIS;
  }

  /** Whether only that keeps its step from going on. The workflow is then woken in time. */
  boolean awaitsVerdict() {
    boolean waits = isAnswered() && context.now() < verdictDueBy;
    if (waits) {
      host.wakeAt(verdictDueBy);
    }
    return waits;
  }

  private boolean isAnswered() {
    return isGranted() || shared != null;
  }

  /** The holder has accepted that word. */
  public void clearOnceSettled(boolean applied) {
    verdictDueBy = 0;
    clearing = true;
    sendsNothing = applied;
    if (doubt == null || isAnswered()) {
      leaveDoubt();
    }
    host.wake();
  }

  /** Cleared any sooner, a step could act on a doubt that nobody has settled. */
  private void leaveDoubt() {
    if (!sendsNothing || shared != null) {
      clear();
    }
  }

  private void clear() {
    if (clearing) {
      clearing = false;
      host.progressLog().clear();
    }
  }

  public void on(KeyMessage.Granted granted) {
    leaveDoubt();
    grant = granted;
    host.wake();
  }

  public void on(KeyMessage.Taken taken) {
    if (!Objects.equals(doubt, taken.doubt())) {
      leaveDoubt();
      doubt = taken.doubt();
      place.noteKeyWait(claim.since());
      host.wake();
    }
  }

  public void on(KeyMessage.Shared answer) {
    shared = answer;
    leaveDoubt();
    host.wake();
  }

  /** An earlier leader may have evaluated another key for the same write. */
  public boolean isOf(WriteId write, KeyId key) {
    return claim.claimant().equals(write) && claim.key().equals(key);
  }

  boolean isHeld() {
    return context.holds(claim);
  }

  /** Whether it has been asked for, by this leader or an earlier one. */
  boolean hasBegun() {
    return asked || doubt != null || isAnswered();
  }

  boolean isGranted() {
    return grant != null;
  }

  KeyMessage.Granted granted() {
    return requireNonNull(grant);
  }

  KeyMessage.@Nullable Shared shared() {
    return shared;
  }

  @Nullable Doubt doubt() {
    return doubt;
  }
}
