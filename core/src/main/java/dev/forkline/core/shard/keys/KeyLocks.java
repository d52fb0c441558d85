package dev.forkline.core.shard.keys;

import static dev.forkline.core.Invariants.invariant;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.forkline.core.codec.Formats;
import dev.forkline.core.protocol.KeyMessage;
import dev.forkline.core.shard.term.Alarms;
import dev.forkline.core.shard.term.Backoff;
import dev.forkline.core.shard.term.Context;
import dev.forkline.core.shard.term.Digests;
import dev.forkline.core.shard.term.ShardMail;
import dev.forkline.core.state.Doubt;
import dev.forkline.core.state.Fact;
import dev.forkline.core.state.KeyId;
import dev.forkline.core.state.Restore;
import dev.forkline.core.state.SharedKey;
import dev.forkline.core.state.WriteId;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Guards the shared keys that hash to this shard. A key is granted to one write, and stays with it
 * until the holder's own shard says how it ended: no time-out ever takes a key away.
 */
public final class KeyLocks {
  /** How long a sharer's shard may be out of touch, and still get a receipt that came late. */
  private static final long LATE_RECEIPT_MILLIS = 24 * 3_600_000L;

  /** {@code echo} is the number of the first that can follow its claim. */
  private record Waiter(KeyMessage.Claim claim, long since, long echo) {}

  private static final long RECLAIM_MILLIS = 5 * ShardMail.REPEAT_MILLIS;

  private final Context context;
  private final ShardMail mail;

  /** Open keys, and those whose last change is not committed yet. */
  private final Map<KeyId, Slot> slots = new LinkedHashMap<>();

  /** Claims that found their keys free, and wait for a release or for this node's catalog. */
  private final Set<KeyMessage.Claim> held = new LinkedHashSet<>();

  /** Claims that found their keys free, and wait for a survey. */
  private final Set<KeyMessage.Claim> surveying = new LinkedHashSet<>();

  /** Claims that came too late to share, and wait until their keys are surely free. */
  private final Map<KeyMessage.Claim, Alarms.Alarm> latecomers = new LinkedHashMap<>();

  private final Alarms.Alarm recheck;
  private long reclaimedBy;
  private final SetBack setBack;
  public final OlderKeys older;

  public KeyLocks(Context context, ShardMail mail, BooleanSupplier hasOlderWorkflows) {
    this.context = context;
    this.mail = mail;
    reclaimedBy = context.now() + RECLAIM_MILLIS;
    recheck = context.alarms.make(this::recheckHeld);
    older = new OlderKeys(context, mail, this::openKeys, hasOlderWorkflows);
    setBack = new SetBack(context);
    context.store.openKeys().forEach(key -> slot(key.id()).askHolder());
    if (setBack.mayHaveHappened() && !context.store.appliedKeys(null, 1).isEmpty()) {
      setBack.findKeys(id -> slot(id).logItsDate());
    }
  }

  private Stream<SharedKey> openKeys() {
    return slots.values().stream()
        .flatMap(slot -> Stream.ofNullable(slot.key))
        .filter(key -> key.receipt() == null);
  }

  public void onClaim(KeyMessage.Claim claim) {
    if (claim.onlyLooks()) {
      look(claim);
    } else {
      judge(claim, null);
    }
  }

  private void look(KeyMessage.Claim claim) {
    KeyMessage.Claim ofTheOldCluster = claim.waitingSince(Alarms.NEVER);
    SharedKey key = kept(claim.key());
    if (sharesDisplaced(ofTheOldCluster) || key == null) {
      return;
    }
    if (key.receipt() == null) {
      slot(key.id()).onlookers.add(claim);
    } else {
      shares(ofTheOldCluster, key);
    }
  }

  private void judge(KeyMessage.Claim claim, OlderKeys.@Nullable Findings findings) {
    held.remove(claim);
    if (sharesDisplaced(claim)) {
      return;
    }
    Slot slot = slot(claim.key());
    slot.someUntold |= slot.news == null;
    slot.claim(claim, findings);
    slot.dropIfSettled();
  }

  /** Where a receipt is kept once its key has passed on. It is never claimed. */
  private static KeyId displacedId(KeyId key, WriteId holder) {
    String workflow = holder.workflow().id();
    String item = Integer.toString(holder.item());
    String digest = Digests.of(key.digest(), workflow, holder.nonce(), holder.step(), item);
    return new KeyId(key.namespace(), key.tool(), digest);
  }

  /**
   * The same for a write of the cluster of a backup, whose holder a held step has never heard of.
   */
  private static KeyId restoredId(KeyId key) {
    return new KeyId(key.namespace(), key.tool(), Digests.of(key.digest(), "restored"));
  }

  /** Answers a claim that waited on an earlier holder, whose receipt it has not logged. */
  private boolean sharesDisplaced(KeyMessage.Claim claim) {
    return (claim.doubted() != null
            && shares(claim, kept(displacedId(claim.key(), claim.doubted()))))
        || (claim.restoredAt() != null && shares(claim, kept(restoredId(claim.key()))));
  }

  private boolean shares(KeyMessage.Claim claim, @Nullable SharedKey kept) {
    if (kept == null || !wasMadeWithin(claim, kept) || !isSurelyARepeat(claim, kept)) {
      return false;
    }
    tell(
        claim.key(),
        claim.claimant(),
        new KeyMessage.Shared(
            claim.key(), claim.claimant(), kept.holder(), requireNonNull(kept.receipt())));
    return true;
  }

  private @Nullable SharedKey kept(KeyId id) {
    Slot unstored = slots.get(id);
    return unstored != null ? unstored.key : setBack.stored(id);
  }

  /** Of a claim that an applied key may cover. */
  private boolean isSurelyARepeat(KeyMessage.Claim claim, SharedKey key) {
    SharedKey.Receipt receipt = requireNonNull(key.receipt());
    long began = waitBegan(claim, requireNonNullElse(claim.since(), context.now()), receipt);
    KeyMessage.Spelling spelling = key.isOlder() ? claim.spelling() : null;
    return (receipt.earliestAt() == null || began < key.ends().earliest())
        && (spelling == null || spelling.argsDigest().equals(Digests.ofValue(receipt.args())));
  }

  /** However long it then took to get here, as when a leader that knew of it was lost. */
  private boolean wasMadeWithin(KeyMessage.Claim claim, SharedKey key) {
    Long since = claim.since();
    // A wait from before the time was set back may have begun within any window of unknown age.
    return since != null
        && (waitBegan(claim, since, key.receipt()) < key.sharedUntil()
            || (setBack.isAhead(since) && key.ends().earliest() < key.expiresAt()));
  }

  /** A restored write did not wait for what this cluster sent while it was held. */
  private static long waitBegan(
      KeyMessage.Claim claim, long since, SharedKey.@Nullable Receipt receipt) {
    Long restoredAt = claim.restoredAt();
    return restoredAt != null && isFromBefore(restoredAt, receipt)
        ? Math.min(since, restoredAt)
        : since;
  }

  private static boolean isFromBefore(long restoredAt, SharedKey.@Nullable Receipt receipt) {
    return receipt != null && (receipt.restored() != null || receipt.at() <= restoredAt);
  }

  /**
   * A held write would keep the key from runbooks that are not held. It cannot give a key back,
   * since it could not tell a later grant from a repeat of this one.
   */
  private void keepWaiting(KeyMessage.Claim claim) {
    held.add(claim);
    recheck.ringBy(context.now() + Backoff.RECHECK_MILLIS);
    tell(claim.key(), claim.claimant(), new KeyMessage.Taken(claim.key(), claim.claimant(), null));
  }

  /** The window may be over, so a share could swallow a page. It may not, so a write must wait. */
  private void awaitEnd(KeyMessage.Claim claim, SharedKey applied) {
    Runnable judgeAgain =
        () -> {
          latecomers.remove(claim);
          onClaim(claim);
        };
    latecomers
        .computeIfAbsent(claim, _ -> context.alarms.make(judgeAgain))
        .ringBy(applied.expiresAt() + context.seat.skewMillis());
    // It may still show its holder's doubt.
    tell(claim.key(), claim.claimant(), new KeyMessage.Taken(claim.key(), claim.claimant(), null));
  }

  private void onSurveyed(KeyMessage.Claim claim, OlderKeys.Findings findings) {
    if (surveying.remove(claim)) {
      judge(claim, findings);
    }
  }

  private void recheckHeld() {
    for (KeyMessage.Claim claim : List.copyOf(held)) {
      if (context.holds(claim)) {
        recheck.ringBy(context.now() + Backoff.RECHECK_MILLIS);
      } else {
        held.remove(claim);
        onClaim(claim.waitingSince(context.now()));
      }
    }
  }

  public void onUnsettled(KeyMessage.Unsettled news) {
    if (news.windowMillis() != null) {
      slot(news.key()).grantAgain(news.holder(), news.windowMillis());
    }
    Slot slot = slots.get(news.key());
    if (slot != null && slot.isOpenFor(news.holder())) {
      slot.hear(news);
    }
  }

  public void onSettled(KeyMessage.Settled settled) {
    SharedKey.Receipt receipt = settled.receipt();
    if (receipt != null && !canStore(receipt)) {
      // Its sender has heard of the format first.
      context.alarms.make(() -> onSettled(settled)).ringBy(context.now() + Backoff.RECHECK_MILLIS);
      return;
    }
    Slot slot = slots.get(settled.key());
    if (slot != null && slot.isOpenFor(settled.holder())) {
      slot.settle(settled.receipt());
    } else if (slot != null) {
      slot.hearEcho(settled);
    }
    if (settled.receipt() != null) {
      tell(
          settled.key(),
          settled.holder(),
          new KeyMessage.Recorded(settled.key(), settled.holder()));
    }
  }

  private boolean canStore(SharedKey.Receipt receipt) {
    return receipt.notBefore() == null || context.hasFormat(Formats.SIXTH);
  }

  public void onWithdrawn(KeyMessage.Withdrawn withdrawn) {
    dropClaims(
        it -> it.claimant().equals(withdrawn.claimant()) && it.key().equals(withdrawn.key()));
    Slot slot = slots.get(withdrawn.key());
    if (slot != null) {
      slot.waiters.remove(withdrawn.claimant());
      // Only the holder's answer to that question frees a key.
      if (slot.isOpenFor(withdrawn.claimant())) {
        slot.askHolder();
      }
    }
  }

  /** The shard's new leader claims again for those who still wait, and knows of no grant. */
  public void onNewLeader(int shard) {
    dropClaims(claim -> shardOf(claim.claimant()) == shard);
    reclaimedBy = context.now() + RECLAIM_MILLIS;
    older.onNewLeader(shard);
    for (Slot slot : slots.values()) {
      slot.waiters.keySet().removeIf(waiter -> shardOf(waiter) == shard);
      if (slot.key != null && shardOf(slot.key.holder()) == shard) {
        slot.askHolder();
        if (slot.probes.giveUp()) {
          slot.probes.send(shard);
        }
      }
    }
  }

  private void dropClaims(Predicate<KeyMessage.Claim> which) {
    held.removeIf(which);
    surveying.removeIf(which);
    latecomers.keySet().stream()
        .filter(which)
        .toList()
        .forEach(claim -> requireNonNull(latecomers.remove(claim)).clear());
  }

  /** All of them just after a change of leader, when some who wait may be unknown. */
  public List<Integer> shardsWaitingFor(KeyId id) {
    if (context.now() < reclaimedBy) {
      return IntStream.range(0, context.seat.shards()).boxed().toList();
    }
    Slot slot = slots.get(id);
    return slot == null
        ? List.of()
        : slot.waiters.keySet().stream().map(this::shardOf).distinct().toList();
  }

  public int count() {
    return slots.size();
  }

  private Slot slot(KeyId id) {
    return slots.computeIfAbsent(id, Slot::new);
  }

  private void tell(KeyId key, WriteId write, KeyMessage message) {
    mail.tell(shardOf(write), key, message);
  }

  private int shardOf(WriteId write) {
    return write.workflow().shard(context.seat.shards());
  }

  /** One key. Who waits for it is not logged, since they ask each new leader again. */
  private final class Slot {
    private final KeyId id;
    private final SequencedMap<WriteId, Waiter> waiters = new LinkedHashMap<>();
    private final Set<KeyMessage.Claim> onlookers = new LinkedHashSet<>();
    private final HolderProbes probes;
    private @Nullable SharedKey key;
    private KeyMessage.@Nullable Unsettled news;
    private int changes;

    /** The doubt that the waiters show, which may be an earlier holder's. */
    private @Nullable Doubt told;

    private boolean someUntold;

    Slot(KeyId id) {
      this.id = id;
      probes = new HolderProbes(context, mail, id);
      key = setBack.stored(id);
    }

    boolean isOpenFor(WriteId holder) {
      return key != null && key.receipt() == null && key.holder().equals(holder);
    }

    void claim(KeyMessage.Claim claim, OlderKeys.@Nullable Findings findings) {
      WriteId claimant = claim.claimant();
      // The holder's shard timed the window, on its own clock.
      boolean free = key == null || context.now() - context.seat.skewMillis() >= key.expiresAt();
      boolean covered =
          key != null
              && key.receipt() != null
              && (wasMadeWithin(claim, key) || context.now() < key.sharedUntil());
      if (claim.former() != null && (key == null || !key.isOlder() || (free && !covered))) {
        tell(id, claimant, new KeyMessage.Vacant(id, claimant));
      } else if (key != null && covered && isSurelyARepeat(claim, key)) {
        share(claimant, key);
      } else if (key == null || free || covered) {
        offer(claim, covered ? key : null, findings);
      } else if (key.receipt() != null) {
        awaitEnd(claim, key);
      } else if (!key.holder().equals(claimant)) {
        Waiter known = waiters.get(claimant);
        long since =
            known == null ? requireNonNullElse(claim.since(), context.now()) : known.since();
        var waiter = new Waiter(claim, since, known == null ? probes.next() : known.echo());
        waiters.put(claimant, waiter);
        tellTaken(waiter);
      }
    }

    private void share(WriteId claimant, SharedKey applied) {
      SharedKey.Receipt receipt = requireNonNull(applied.receipt());
      tell(id, claimant, new KeyMessage.Shared(id, claimant, applied.holder(), receipt));
    }

    /** {@code rival} is the applied key itself, if it may or may not cover the claim. */
    private void offer(
        KeyMessage.Claim claim, @Nullable SharedKey rival, OlderKeys.@Nullable Findings findings) {
      KeyMessage.Spelling spelling = claim.spelling();
      if (context.holds(claim)) {
        keepWaiting(claim);
      } else if (spelling != null && spelling.older()) {
        grant(claim, SharedKey.Ends.UNKNOWN, rival);
      } else if (spelling == null || OlderKeys.haveEnded(context)) {
        grant(claim, null, rival);
      } else if (findings != null) {
        grant(claim, findings.endsFor(id), rival);
      } else if (surveying.add(claim)) {
        older.survey(found -> onSurveyed(claim, found));
      }
    }

    private void grant(
        KeyMessage.Claim claim, SharedKey.@Nullable Ends others, @Nullable SharedKey rival) {
      SharedKey.Precursors precursors =
          Stream.concat(Stream.ofNullable(others), Stream.ofNullable(rival).map(SharedKey::ends))
              .reduce(SharedKey.Ends::and)
              .map(ends -> new SharedKey.Precursors(ends, rival == null ? null : rival.holder()))
              .orElse(null);
      Boolean revised = (claim.spelling() != null && claim.spelling().older()) ? null : true;
      open(
          new SharedKey(
              id, claim.claimant(), claim.windowMillis(), null, revised, null, precursors, null),
          rival != null);
    }

    /** If its grant has been lost, the key is absent here, or has an earlier holder's receipt. */
    void grantAgain(WriteId holder, long windowMillis) {
      if (key == null || (!key.holder().equals(holder) && context.now() >= key.expiresAt())) {
        open(new SharedKey(id, holder, windowMillis, null, true, null, null, null), false);
      }
      dropIfSettled();
    }

    private void open(SharedKey granted, boolean supplants) {
      if (key != null && (supplants || context.now() < requireNonNullElse(key.keptUntil(), 0L))) {
        invariant(key.mayBeDisplaced(), "growth can tell what may be displaced", id);
        slot(displacedId(id, key.holder())).keep(ownedHere(key));
        Restore restore = context.node.catalog().restore();
        if (restore != null && isFromBefore(restore.at(), key.receipt())) {
          slot(restoredId(id)).keep(ownedHere(key));
        }
      }
      change(granted);
      askHolder();
    }

    private SharedKey ownedHere(SharedKey applied) {
      return applied.mayBeDisplaced() ? applied.keptWith(id) : applied;
    }

    private void keep(SharedKey displaced) {
      change(displaced.movedTo(id));
      dropIfSettled();
    }

    /** So that it is not taken for a new one once the time has caught up with it. */
    void logItsDate() {
      if (changes == 0 && key != null && key.receipt() != null) {
        change(key);
      }
      dropIfSettled();
    }

    void askHolder() {
      if (key != null && key.receipt() == null) {
        Boolean mayRepeat = key.precursors() == null ? null : true;
        tell(id, key.holder(), new KeyMessage.Granted(id, key.holder(), mayRepeat));
      }
    }

    void hear(KeyMessage.Unsettled latest) {
      if (news == null || latest.revision() > news.revision()) {
        news = latest;
        if (someUntold || !Objects.equals(latest.doubt(), told)) {
          someUntold = false;
          told = latest.doubt();
          waiters.values().forEach(this::tellTaken);
        }
      }
    }

    void hearEcho(KeyMessage.Settled answer) {
      long before = probes.returned();
      if (probes.receive(answer)) {
        waiters.sequencedValues().reversed().stream()
            .takeWhile(waiter -> waiter.echo() > before)
            .toList()
            .reversed()
            .forEach(this::tellTaken);
      }
    }

    private void tellTaken(Waiter waiter) {
      if (news != null && news.doubt() != null && waiter.echo() > probes.returned()) {
        // It may have been settled before this claim was made, and a step may carry on past it.
        probes.send(shardOf(news.holder()));
      } else if (news != null) {
        KeyMessage.Claim claim = waiter.claim();
        Doubt doubt = news.doubt();
        if (doubt != null && claim.spelling() != null && requireNonNull(key).isOlder()) {
          doubt = doubt.ofLookalike();
        }
        tell(id, claim.claimant(), new KeyMessage.Taken(id, claim.claimant(), doubt));
      }
    }

    void settle(SharedKey.@Nullable Receipt reported) {
      SharedKey open = requireNonNull(key);
      SharedKey.Receipt receipt = reported == null ? null : dated(reported, open);
      SharedKey applied =
          receipt == null ? null : ownedHere(open.withReceipt(receipt, keptUntil(open, receipt)));
      if (applied != null && setBack.mayHaveHappened()) {
        applied = setBack.redated(applied, context.now());
      }
      change(applied != null ? applied : supplantedBy(open));
      List<KeyMessage.Claim> looking = List.copyOf(onlookers);
      onlookers.clear();
      looking.forEach(KeyLocks.this::look);
      List<Waiter> waiting = List.copyOf(waiters.values());
      waiters.clear();
      for (Waiter waiter : waiting) {
        // The receipt may have been long on its way, and the window over before this one asked.
        if (applied != null
            && waitBegan(waiter.claim(), waiter.since(), receipt) < applied.sharedUntil()
            && isSurelyARepeat(waiter.claim(), applied)) {
          share(waiter.claim().claimant(), applied);
        } else {
          claim(waiter.claim(), null);
        }
      }
      dropIfSettled();
    }

    private @Nullable SharedKey supplantedBy(SharedKey freed) {
      WriteId holder = freed.precursors() == null ? null : freed.precursors().supplanted();
      SharedKey kept = holder == null ? null : kept(displacedId(id, holder));
      return kept == null ? null : kept.movedTo(id);
    }

    /** A write that never left was called applied since a precursor was, so it ends with those. */
    private SharedKey.Receipt dated(SharedKey.Receipt receipt, SharedKey open) {
      if (!Objects.equals(receipt.earliestAt(), 0L)) {
        return receipt;
      }
      if (open.precursors() == null) {
        return receipt.between(receipt.at(), receipt.at());
      }
      SharedKey.Ends ends = open.precursors().ends();
      long latest =
          receipt.restored() != null
              ? receipt.at()
              : Math.min(receipt.at(), ends.latest() - open.windowMillis());
      return receipt.between(ends.earliest() - open.windowMillis(), latest);
    }

    /** Its waiters may be unknown to this leader, or lose theirs before they log the receipt. */
    private @Nullable Long keptUntil(SharedKey open, SharedKey.Receipt receipt) {
      boolean late =
          receipt.resolved() != null
              || told != null
              || context.now() >= receipt.at() + open.windowMillis();
      return late ? Long.valueOf(context.now() + LATE_RECEIPT_MILLIS) : null;
    }

    private void change(@Nullable SharedKey changed) {
      key = changed;
      news = null;
      probes.giveUp();
      changes++;
      SharedKey.Receipt receipt = changed == null ? null : changed.receipt();
      if (changed != null && receipt != null) {
        older.onApplied(changed);
      }
      context.pendingFacts.record(
          id.namespace(),
          id,
          changed == null ? new Fact.KeyFreed(id) : new Fact.KeyChanged(changed),
          receipt == null ? 0 : receipt.args().size() + receipt.output().size());
    }

    /** Leaves the key to the store, once the store has it. */
    void dropIfSettled() {
      if (key == null || key.receipt() != null) {
        int seen = changes;
        context.pendingFacts.eventually(
            id.namespace(),
            () -> {
              if (changes == seen) {
                slots.remove(id, this);
              }
            });
      }
    }
  }
}
