package dev.forkline.core.shard;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.forkline.core.codec.Formats;
import dev.forkline.core.protocol.KeyMessage;
import dev.forkline.core.state.Doubt;
import dev.forkline.core.state.Fact;
import dev.forkline.core.state.KeyId;
import dev.forkline.core.state.SharedKey;
import dev.forkline.core.state.WriteId;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Guards the shared keys that hash to this shard. A key is granted to one write, and stays with it
 * until the holder's own shard says how it ended: no time-out ever takes a key away.
 */
final class KeyGuard {
  private static final long WAITER_SILENCE_MILLIS = 5 * KeyLinks.REPEAT_MILLIS;

  /** How long a sharer's shard may be out of touch, and still get a receipt that came late. */
  private static final long LATE_RECEIPT_MILLIS = 24 * 3_600_000L;

  private record Waiter(KeyMessage.Claim claim, long since, long heardAt) {}

  private final Context context;

  /** Open keys, and those whose last change is not committed yet. */
  private final Map<KeyId, Slot> slots = new LinkedHashMap<>();

  /** Claims that found their keys free, and wait for a release or for this node's catalog. */
  private final Set<KeyMessage.Claim> held = new LinkedHashSet<>();

  private final Alarms.Alarm recheck;

  /**
   * Whether a claim has shown that the cluster has the third format, maybe to an earlier leader.
   */
  private boolean upgraded;

  KeyGuard(Context context) {
    this.context = context;
    recheck = context.alarms.make(this::recheckHeld);
    upgraded = context.store.haveOldClaimsEnded();
    context.store.openKeys().forEach(key -> slot(key.id()).askHolder());
  }

  void onClaim(KeyMessage.Claim claim) {
    held.remove(claim);
    upgraded |= claim.runbook() != null;
    if (sharesDisplaced(claim)) {
      return;
    }
    Slot slot = slot(claim.key());
    slot.someUntold |= slot.news == null;
    slot.claim(claim);
    slot.dropIfSettled();
  }

  /** Where a late receipt is kept once its key has passed on. It is never claimed. */
  private static KeyId displacedId(KeyId key, WriteId holder) {
    String workflow = holder.workflow().id();
    String item = Integer.toString(holder.item());
    String digest = Digests.of(key.digest(), workflow, holder.nonce(), holder.step(), item);
    return new KeyId(key.namespace(), key.tool(), digest);
  }

  /** Answers a claim that waited on an earlier holder, whose receipt it has not logged. */
  private boolean sharesDisplaced(KeyMessage.Claim claim) {
    if (claim.doubted() == null) {
      return false;
    }
    KeyId id = displacedId(claim.key(), claim.doubted());
    Slot unstored = slots.get(id);
    SharedKey kept = unstored != null ? unstored.key : context.store.key(id);
    if (kept == null || !wasMadeWithin(claim, kept)) {
      return false;
    }
    tell(
        claim.key(),
        claim.claimant(),
        new KeyMessage.Shared(
            claim.key(), claim.claimant(), kept.holder(), requireNonNull(kept.receipt())));
    return true;
  }

  /**
   * Another write may have found this spelling vacant, and gone on to its new one. The claimant
   * asks again when its own node learns of the format.
   */
  private boolean isOutdated(KeyMessage.Claim claim) {
    return claim.runbook() == null && (upgraded || context.hasFormat(Formats.THIRD));
  }

  /** However long it then took to get here, as when a leader that knew of it was lost. */
  private static boolean wasMadeWithin(KeyMessage.Claim claim, SharedKey key) {
    return claim.since() != null
        && waitBegan(claim, claim.since(), key.receipt()) < key.expiresAt();
  }

  /** A restored write did not wait for what this cluster sent while it was held. */
  private static long waitBegan(
      KeyMessage.Claim claim, long since, SharedKey.@Nullable Receipt receipt) {
    Long restoredAt = claim.restoredAt();
    return restoredAt != null
            && receipt != null
            && (receipt.restored() != null || receipt.at() <= restoredAt)
        ? Math.min(since, restoredAt)
        : since;
  }

  private boolean isHeld(KeyMessage.Claim claim) {
    KeyId key = claim.key();
    return claim.runbook() != null
        && context.node.catalog().holds(key.namespace(), claim.runbook(), key.tool());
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

  /** That binds later leaders too, which may not have heard of the format yet. So it is logged. */
  private void tellVacant(KeyMessage.Claim claim) {
    if (!context.store.haveOldClaimsEnded()) {
      if (!context.hasFormat(Formats.THIRD)) {
        held.add(claim);
        recheck.ringBy(context.now() + Backoff.RECHECK_MILLIS);
        return;
      }
      var ended = new Fact.OldClaimsEnded();
      context.journal.record(claim.key().namespace(), ended, ended, 0);
    }
    tell(claim.key(), claim.claimant(), new KeyMessage.Vacant(claim.key(), claim.claimant()));
  }

  private void recheckHeld() {
    for (KeyMessage.Claim claim : List.copyOf(held)) {
      if (claim.former() != null) {
        onClaim(claim);
      } else if (isHeld(claim)) {
        recheck.ringBy(context.now() + Backoff.RECHECK_MILLIS);
      } else {
        onClaim(claim.waitingSince(context.now()));
      }
    }
  }

  void onUnsettled(KeyMessage.Unsettled news) {
    Slot slot = slots.get(news.key());
    if (slot != null && slot.isOpenFor(news.holder())) {
      slot.hear(news);
    }
  }

  void onSettled(KeyMessage.Settled settled) {
    Slot slot = slots.get(settled.key());
    if (slot != null && slot.isOpenFor(settled.holder())) {
      slot.settle(settled.receipt());
    }
    if (settled.receipt() != null) {
      tell(
          settled.key(),
          settled.holder(),
          new KeyMessage.Recorded(settled.key(), settled.holder()));
    }
  }

  void onWithdrawn(KeyMessage.Withdrawn withdrawn) {
    held.removeIf(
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
  void onNewLeader(int shard) {
    held.removeIf(claim -> shardOf(claim.claimant()) == shard);
    for (Slot slot : slots.values()) {
      slot.waiters.keySet().removeIf(waiter -> shardOf(waiter) == shard);
      if (slot.key != null && shardOf(slot.key.holder()) == shard) {
        slot.askHolder();
      }
    }
  }

  int count() {
    return slots.size();
  }

  private Slot slot(KeyId id) {
    return slots.computeIfAbsent(id, Slot::new);
  }

  private void tell(KeyId key, WriteId write, KeyMessage message) {
    context.tell(shardOf(write), key, message);
  }

  private int shardOf(WriteId write) {
    return write.workflow().shard(context.seat.shards());
  }

  /** One key. Who waits for it is not logged, since they ask each new leader again. */
  private final class Slot {
    private final KeyId id;
    private final Map<WriteId, Waiter> waiters = new LinkedHashMap<>();
    private final Alarms.Alarm alarm = context.alarms.make(this::askHolder);
    private @Nullable SharedKey key;
    private KeyMessage.@Nullable Unsettled news;
    private int changes;

    /** The doubt that the waiters show, which may be an earlier holder's. */
    private @Nullable Doubt told;

    private boolean someUntold;

    Slot(KeyId id) {
      this.id = id;
      key = context.store.key(id);
    }

    boolean isOpenFor(WriteId holder) {
      return key != null && key.receipt() == null && key.holder().equals(holder);
    }

    void claim(KeyMessage.Claim claim) {
      WriteId claimant = claim.claimant();
      // The holder's shard timed the window, on its own clock.
      boolean free = key == null || context.now() - context.seat.skewMillis() >= key.expiresAt();
      // A key of the third format with the text of a former spelling is another key.
      boolean other = claim.former() != null && key != null && key.revised() != null;
      if (!other && key != null && key.receipt() != null && wasMadeWithin(claim, key)) {
        tell(id, claimant, new KeyMessage.Shared(id, claimant, key.holder(), key.receipt()));
      } else if (other || (free && claim.former() != null)) {
        tellVacant(claim);
      } else if (free && isOutdated(claim)) {
        tell(id, claimant, new KeyMessage.Taken(id, claimant, null));
      } else if (free && isHeld(claim)) {
        keepWaiting(claim);
      } else if (key == null || free) {
        Boolean revised = claim.runbook() == null ? null : true;
        displaceLateReceipt();
        change(new SharedKey(id, claimant, claim.windowMillis(), null, revised, null));
        askHolder();
      } else if (context.now() >= key.expiresAt()) {
        // Too late to share, and maybe too early to send.
        context
            .alarms
            .make(() -> onClaim(claim))
            .ringBy(key.expiresAt() + context.seat.skewMillis());
      } else if (key.receipt() != null) {
        tell(id, claimant, new KeyMessage.Shared(id, claimant, key.holder(), key.receipt()));
      } else if (!key.holder().equals(claimant)) {
        Waiter known = waiters.get(claimant);
        long since =
            known == null ? requireNonNullElse(claim.since(), context.now()) : known.since();
        waiters.put(claimant, new Waiter(claim, since, context.now()));
        if (claim.former() != null && news != null && news.argsDigest() == null) {
          // That news may be from before the upgrade had ended.
          news = null;
          someUntold = true;
          askHolder();
        }
        tellTaken(claimant);
      }
    }

    private void displaceLateReceipt() {
      if (key != null && key.keptUntil() != null && context.now() < key.keptUntil()) {
        Slot kept = slot(displacedId(id, key.holder()));
        kept.change(
            new SharedKey(
                kept.id,
                key.holder(),
                key.windowMillis(),
                key.receipt(),
                key.revised(),
                key.keptUntil()));
        kept.dropIfSettled();
      }
    }

    void askHolder() {
      if (key != null && key.receipt() == null) {
        tell(id, key.holder(), new KeyMessage.Granted(id, key.holder()));
        alarm.ringBy(context.keyLinks.repeatAt());
        if (!context.keyLinks.isReliable()) {
          waiters.values().removeIf(w -> context.now() - w.heardAt() > WAITER_SILENCE_MILLIS);
        }
      }
    }

    void hear(KeyMessage.Unsettled latest) {
      if (news == null || latest.revision() > news.revision()) {
        news = latest;
        if (someUntold || !Objects.equals(latest.doubt(), told)) {
          someUntold = false;
          told = latest.doubt();
          waiters.keySet().forEach(this::tellTaken);
        }
      }
    }

    private void tellTaken(WriteId claimant) {
      if (news != null) {
        tell(id, claimant, new KeyMessage.Taken(id, claimant, news.doubt(), news.argsDigest()));
      }
    }

    void settle(SharedKey.@Nullable Receipt receipt) {
      SharedKey open = requireNonNull(key);
      change(receipt == null ? null : open.withReceipt(receipt, keptUntil(open, receipt)));
      alarm.clear();
      List<Waiter> waiting = List.copyOf(waiters.values());
      waiters.clear();
      for (Waiter waiter : waiting) {
        WriteId claimant = waiter.claim().claimant();
        // The receipt may have been long on its way, and the window over before this one asked.
        if (receipt == null
            || waitBegan(waiter.claim(), waiter.since(), receipt)
                >= receipt.at() + open.windowMillis()) {
          claim(waiter.claim());
        } else {
          tell(id, claimant, new KeyMessage.Shared(id, claimant, open.holder(), receipt));
        }
      }
      dropIfSettled();
    }

    /** Its waiters may be unknown to this leader, or lose theirs before they log the receipt. */
    private @Nullable Long keptUntil(SharedKey open, SharedKey.Receipt receipt) {
      boolean late =
          receipt.resolved() != null
              || told != null
              || context.now() >= receipt.at() + open.windowMillis();
      return late && context.hasFormat(Formats.THIRD)
          ? Long.valueOf(context.now() + LATE_RECEIPT_MILLIS)
          : null;
    }

    private void change(@Nullable SharedKey changed) {
      key = changed;
      news = null;
      changes++;
      SharedKey.Receipt receipt = changed == null ? null : changed.receipt();
      context.journal.record(
          id.namespace(),
          id,
          changed == null ? new Fact.KeyFreed(id) : new Fact.KeyChanged(changed),
          receipt == null ? 0 : receipt.args().size() + receipt.output().size());
    }

    /** Leaves the key to the store, once the store has it. */
    void dropIfSettled() {
      if (key == null || key.receipt() != null) {
        int seen = changes;
        context.journal.eventually(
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
