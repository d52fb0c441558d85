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
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A step's wait for a shared key: to be granted it, or to get the reply of the write that was. It
 * asks once, and the key's shard tells it of each change. First it asks in the same way about each
 * former spelling of the key, whose window may still be open.
 */
final class KeyClaim {
  private static final long VERDICT_MILLIS = 5000;

  private final Context context;
  private final Run run;
  private final KeySpellings spellings;

  /** The first is the one that it is asking for. */
  private final Deque<KeyId> toAsk = new ArrayDeque<>();

  /**
   * An earlier leader may have claimed another spelling. Any grant will do, and it uses the first.
   */
  private final SequencedSet<KeyId> grants = new LinkedHashSet<>();

  private KeyMessage.Claim claim;

  /** When it began to wait, under whichever leader. A held write does not wait. */
  private @Nullable Long since;

  private long askAt;
  private long verdictDueBy;
  private boolean asked;
  private boolean clearing;

  /** The word was "applied", so it does not cover a write of this step's own. */
  private boolean sendsNothing;

  private KeyMessage.@Nullable Shared shared;
  private @Nullable Doubt doubt;

  KeyClaim(Context context, Run run, KeySpellings spellings, WriteId write, long windowMillis) {
    this.context = context;
    this.run = run;
    this.spellings = spellings;
    claim = firstClaim(write, windowMillis);
    // An earlier leader may have shown a doubt, which stands until the key's shard says otherwise.
    doubt = run.progress().doubt();
    since = run.logbook().keyWaitedSince();
    if (since == null && doubt != null) {
      since = run.prefix().confirmedAt(); // An earlier format logged only its turn's time.
    }
  }

  private KeyMessage.Claim firstClaim(WriteId write, long windowMillis) {
    int format = context.node.catalog().format();
    toAsk.clear();
    toAsk.addAll(spellings.toAsk(format));
    String runbook = format >= Formats.THIRD ? run.prefix().submission().runbook() : null;
    return nextClaim(write, windowMillis, runbook);
  }

  private KeyMessage.Claim nextClaim(WriteId write, long windowMillis, @Nullable String runbook) {
    Boolean former = toAsk.size() > 1 ? true : null;
    return new KeyMessage.Claim(toAsk.getFirst(), write, windowMillis, runbook, null, former);
  }

  /** Sends the claim if that is due. It leaves only once the earlier steps are committed. */
  void ask() {
    if (claim.runbook() == null && context.hasFormat(Formats.THIRD)) {
      withdraw(); // Its key's shard grants no claim of an earlier format any more.
      claim = firstClaim(claim.claimant(), claim.windowMillis());
    }
    if (context.now() >= askAt) {
      askAt = context.keyLinks.repeatAt();
      if (!asked && claim.runbook() != null) {
        since = requireNonNullElse(since, context.now());
        claim = claim.waitingSince(since).fromBeforeRestore(restoredAt());
      }
      asked = true;
      boolean shows = doubt != null && claim.runbook() != null;
      context.tellKeyShard(
          claim.key(), shows ? claim.showing(requireNonNull(doubt).write()) : claim);
    }
    run.wakeAt(askAt);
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
    wanted().forEach(this::giveUp);
    asked = false;
    askAt = 0;
  }

  void onHeld() {
    withdraw();
    since = null;
    run.logbook().noteKeyWait(null);
  }

  /** Its write is logged with the {@link #granted} key, so it needs no other spelling. */
  void onUsed() {
    clear();
    wanted().filter(key -> !key.equals(granted())).forEach(this::giveUp);
  }

  private Stream<KeyId> wanted() {
    KeyId queued = asked && shared == null ? claim.key() : null;
    return Stream.concat(grants.stream(), Stream.ofNullable(queued)).distinct();
  }

  private void giveUp(KeyId key) {
    if (context.keyLinks.isReliable()) {
      context.tellKeyShard(key, new KeyMessage.Withdrawn(key, claim.claimant()));
    }
  }

  void onNewLeader(int shard) {
    if (claim.key().shard(context.seat.shards()) == shard) {
      askAt = 0;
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
      run.logbook().clear();
    }
  }

  void onGranted(KeyId key) {
    leaveDoubt();
    grants.add(key);
    run.wake();
  }

  void on(KeyMessage.Vacant vacant) {
    if (claim.former() != null && vacant.key().equals(claim.key())) {
      askForNext();
    }
  }

  private void askForNext() {
    toAsk.remove();
    claim = nextClaim(claim.claimant(), claim.windowMillis(), claim.runbook());
    asked = false;
    askAt = 0;
    run.wake();
  }

  /** A page that is repeated does less harm than one that is lost. */
  private boolean mayBeAnothers(
      KeyId key, @Nullable WriteId holder, Supplier<@Nullable String> argsDigest) {
    // If it shows that write's doubt, it has come to share it already.
    return claim.former() != null
        && key.equals(claim.key())
        && (doubt == null || !doubt.write().equals(holder))
        && !spellings.isSameWrite(key, argsDigest.get());
  }

  void on(KeyMessage.Taken taken) {
    WriteId holder = taken.doubt() == null ? null : taken.doubt().write();
    if (mayBeAnothers(taken.key(), holder, taken::argsDigest)) {
      giveUp(taken.key());
      askForNext();
    } else if (taken.key().equals(claim.key()) && !Objects.equals(doubt, taken.doubt())) {
      leaveDoubt();
      doubt = taken.doubt();
      run.logbook().noteKeyWait(claim.since());
      run.wake();
    }
  }

  void on(KeyMessage.Shared answer) {
    if (mayBeAnothers(
        answer.key(), answer.holder(), () -> Digests.ofValue(answer.receipt().args()))) {
      askForNext();
    } else if (answer.key().equals(claim.key())) {
      shared = answer;
      leaveDoubt();
      run.wake();
    }
  }

  /** An earlier leader may have evaluated another key for the same write. */
  boolean isOf(WriteId write, KeyId key) {
    return claim.claimant().equals(write) && spellings.textOf(key) != null;
  }

  boolean isHeld() {
    KeyId key = claim.key();
    String runbook = run.prefix().submission().runbook();
    return context.node.catalog().holds(key.namespace(), runbook, key.tool());
  }

  boolean isGranted() {
    return !grants.isEmpty();
  }

  KeyId granted() {
    return grants.getFirst();
  }

  KeyMessage.@Nullable Shared shared() {
    return shared;
  }

  @Nullable Doubt doubt() {
    return doubt;
  }
}
