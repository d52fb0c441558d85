package dev.forkline.core.shard;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.forkline.core.codec.Formats;
import dev.forkline.core.protocol.KeyMessage;
import dev.forkline.core.state.Doubt;
import dev.forkline.core.state.KeyId;
import dev.forkline.core.state.Restore;
import dev.forkline.core.state.StepRecord;
import dev.forkline.core.state.WriteId;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A step's wait for a shared key: to be granted it, or to get the reply of the write that was. It
 * asks once, and the key's shard tells it of each change.
 */
final class KeyClaim {
  private static final long VERDICT_MILLIS = 5000;

  private final Context context;
  private final Run run;
  private KeyMessage.Claim claim;

  /** When it began to wait, under whichever leader. A held write does not wait. */
  private @Nullable Long since;

  private long verdictDueBy;
  private boolean asked;

  /** Whether the key's present leader has been asked. */
  private boolean sent;

  private boolean clearing;

  /** The word was "applied", so it does not cover a write of this step's own. */
  private boolean sendsNothing;

  private KeyMessage.@Nullable Granted grant;
  private KeyMessage.@Nullable Shared shared;
  private @Nullable Doubt doubt;

  KeyClaim(Context context, Run run, WantedKey key, WriteId write, long windowMillis) {
    this.context = context;
    this.run = run;
    String runbook = run.prefix().submission().runbook();
    claim =
        new KeyMessage.Claim(
            key.id(), write, windowMillis, runbook, null, null, null, null, key.spelling());
    // An earlier leader may have shown a doubt, which stands until the key's shard says otherwise.
    doubt = run.progress().doubt();
    since = run.progressLog().keyWaitedSince();
    if (since == null && doubt != null) {
      since = run.prefix().confirmedAt(); // An earlier format logged only its turn's time.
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
    KeyMessage.Claim fit = fitForFormat();
    if (fit == null) {
      run.wakeAt(context.now() + Backoff.RECHECK_MILLIS);
      return;
    }
    sent = true;
    context.tellKeyShard(claim.key(), doubt == null ? fit : fit.showing(doubt.write()));
  }

  /**
   * The third format cannot ask other shards about {@link OlderKeys}. Null while nothing else
   * proves that there is none.
   */
  private KeyMessage.@Nullable Claim fitForFormat() {
    KeyMessage.Spelling spelling = claim.spelling();
    if (spelling == null || context.hasFormat(Formats.FOURTH)) {
      return claim;
    }
    KeyId key = claim.key();
    return !spelling.older() && context.node.catalog().seesNoOlderKeys(key.namespace(), key.tool())
        ? claim.unspelt()
        : null;
  }

  boolean awaitsUpgrade() {
    return asked && !sent;
  }

  /** No hold ends its wait for a write of the old cluster, if its turn had come there. */
  private @Nullable Long restoredAt() {
    Restore restore = context.node.catalog().restore();
    List<StepRecord> items = run.progress().items();
    long turnAt =
        items.isEmpty() ? run.prefix().confirmedAt() : items.getLast().timing().confirmedAt();
    return restore != null
            && run.prefix().submission().startedAt() <= restore.at()
            && turnAt <= restore.at()
        ? Long.valueOf(restore.at())
        : null;
  }

  /** Gives up its place in the queue, and the key if it has been granted. */
  void withdraw() {
    if (grant != null || (asked && shared == null)) {
      context.tellKeyShard(claim.key(), new KeyMessage.Withdrawn(claim.key(), claim.claimant()));
    }
    asked = false;
    sent = false;
  }

  void onHeld() {
    withdraw();
    since = null;
    run.progressLog().noteKeyWait(null);
  }

  /** Its write is logged with the key. */
  void onUsed() {
    clear();
  }

  void onNewLeader(int shard) {
    if (claim.key().shard(context.seat.shards()) == shard) {
      sent = false;
      run.wake();
    }
  }

  /**
   * A person's word that would cover the later writes is on its way to the holder, who may refuse
   * it. If the step went on meanwhile, its next write would ask again.
   */
  void awaitVerdict() {
    verdictDueBy = context.now() + VERDICT_MILLIS;
  }

  /** Whether only that keeps its step from going on. The workflow is then woken in time. */
  boolean awaitsVerdict() {
    boolean waits = isAnswered() && context.now() < verdictDueBy;
    if (waits) {
      run.wakeAt(verdictDueBy);
    }
    return waits;
  }

  private boolean isAnswered() {
    return isGranted() || shared != null;
  }

  /** The holder has accepted that word. */
  void clearOnceSettled(boolean applied) {
    verdictDueBy = 0;
    clearing = true;
    sendsNothing = applied;
    if (doubt == null || isAnswered()) {
      leaveDoubt();
    }
    run.wake();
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
      run.progressLog().clear();
    }
  }

  void on(KeyMessage.Granted granted) {
    leaveDoubt();
    grant = granted;
    run.wake();
  }

  void on(KeyMessage.Taken taken) {
    if (!Objects.equals(doubt, taken.doubt())) {
      leaveDoubt();
      doubt = taken.doubt();
      run.progressLog().noteKeyWait(claim.since());
      run.wake();
    }
  }

  void on(KeyMessage.Shared answer) {
    shared = answer;
    leaveDoubt();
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
