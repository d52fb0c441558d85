package dev.forkline.core.growth;

import com.google.common.collect.Lists;
import dev.forkline.core.state.Batch;
import dev.forkline.core.state.Descent;
import dev.forkline.core.state.Fact;
import dev.forkline.core.state.LockTicket;
import dev.forkline.core.state.Remit;
import dev.forkline.core.state.SharedKey;
import dev.forkline.core.state.Store;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Holds one term of one shard's log. It lets the shard serve while its {@link Remit} and the
 * metadata agree, and otherwise moves the remit on. One thread calls it, unless a method says more.
 *
 * <p>Its node's copy of the metadata may be of any age. So it acts only on what stays true once any
 * copy has said it: that an attempt has ended, and how.
 *
 * <p>After a lost majority, its log may lack a growth that is done. It then serves nothing until it
 * has been through that growth by itself: see {@link #catchUp}.
 */
public final class Steward {
  private static final int FACTS_PER_BATCH = 10_000;

  private final int shard;
  private final long term;
  private final Store store;
  private final StewardPorts node;
  private final long consignmentBytes;

  private Remit remit;
  private int shards;
  private @Nullable Growth growth;

  /** Whether it waits for the log, or for the end of its term. */
  private boolean busy;

  /** Whether calls or consignments may name this term. */
  private boolean used;

  private volatile @Nullable Shipper shipper;

  /** The store must hold the whole log of every earlier term. */
  public Steward(int shard, long term, Store store, StewardPorts node, long consignmentBytes) {
    this.shard = shard;
    this.term = term;
    this.store = store;
    this.node = node;
    this.consignmentBytes = consignmentBytes;
    remit = store.remit();
  }

  /** Takes the node's copy of the metadata: at the start, and whenever it changes. */
  public void heed(int count, @Nullable Growth latest) {
    shards = count;
    growth = latest;
    review();
  }

  /** Any thread calls this, after the store has applied the batch. */
  public void applied(Batch batch) {
    Shipper copying = shipper;
    if (copying != null) {
      copying.changes.note(batch);
    }
  }

  /** Any thread may ask. */
  public Headway headway() {
    Shipper copying = shipper;
    return copying == null ? new Headway(shard, 0, 0, false, false) : copying.headway();
  }

  /** Logs an entry, after which replicas can drop the log that still holds an abandoned copy. */
  public void stirIfSpare() {
    if (!busy && remit instanceof Remit.Spare) {
      log(List.of(), remit);
    }
  }

  private void review() {
    if (busy) {
      return;
    }
    switch (remit) {
      case Remit.Serving(var descent) -> serve(inThisCluster(descent));
      case Remit.Sealed sealed -> endSeal(sealed);
      case Remit.Filled(_, var descent) when shard < shards ->
          log(List.of(), new Remit.Serving(descent));
      case Remit.Filled(long attempt, _) -> emptyIfAbandoned(attempt);
      case Remit.Filling(long attempt, _, _) -> emptyIfAbandoned(attempt);
      case Remit.Spare _ -> {}
    }
  }

  /** A backup names the forebears of the old cluster, whose terms begin again in this one. */
  private @Nullable Descent inThisCluster(@Nullable Descent descent) {
    return descent != null && descent.shards() == (growth == null ? shards : growth.first())
        ? new Descent(shard, descent.shards(), List.of())
        : descent;
  }

  private void serve(@Nullable Descent descent) {
    Growth order = growth;
    int own = descent != null ? descent.shards() : order != null ? order.first() : shards;
    if (order != null && !used && shard < own && own < shards && shards % own == 0) {
      catchUp(order.lateFor(own), orFirst(descent));
      return;
    }
    // Limits find their keepers by the node's count, so that must be the shard's.
    if (own != shards || shard >= shards) {
      return;
    }
    if (!used) {
      used = true;
      node.serve(own, descent);
    }
    if (order == null || !order.wantsCopies()) {
      stopCopying();
      return;
    }
    copyFor(order, descent);
    if (order.stage() == Growth.GrowthStage.SEALING) {
      busy = true;
      node.stopServing(() -> log(List.of(), new Remit.Sealed(order.attempt(), own, descent)));
    }
  }

  /**
   * It may hold the only copy of what a child is to own, so it gives up nothing until each child
   * has its part. This is no {@link #headway}, since the metadata may be at a later order.
   */
  private void catchUp(Growth missed, Descent descent) {
    busy = true;
    used = true;
    Descent next = descent.among(missed.to());
    new Shipper(missed, descent, term, store, node, consignmentBytes)
        .sendLate(() -> reopen(departed(next), next));
  }

  private void endSeal(Remit.Sealed sealed) {
    Growth order = growth;
    if (shards > sealed.shards()) {
      Descent next = orFirst(sealed.descent()).among(shards);
      reopen(departed(next), next);
    } else if (hasEnded(sealed.attempt())) {
      reopen(List.of(), sealed.descent());
    } else if (order != null && order.attempt() == sealed.attempt()) {
      copyFor(order, sealed.descent()).finish();
    }
  }

  private boolean hasEnded(long attempt) {
    return growth != null
        && (growth.attempt() > attempt || (growth.attempt() == attempt && !growth.isUnderWay()));
  }

  private Descent orFirst(@Nullable Descent descent) {
    return descent != null ? descent : new Descent(shard, shards, List.of());
  }

  private Shipper copyFor(Growth order, @Nullable Descent descent) {
    Shipper copying = shipper;
    if (copying == null || copying.headway().attempt() != order.attempt()) {
      stopCopying();
      used = true;
      copying = new Shipper(order, orFirst(descent), term, store, node, consignmentBytes);
      shipper = copying; // Before it reads, so that it misses no later change.
      copying.start();
    }
    return copying;
  }

  private void stopCopying() {
    Shipper copying = shipper;
    if (copying != null) {
      copying.stop();
      shipper = null;
    }
  }

  /** Drops what a leader would load and no longer owns. The rest is hidden, and expires. */
  private List<Fact> departed(Descent own) {
    var facts = new ArrayList<Fact>();
    store.writes().stream()
        .map(write -> write.order().id())
        .filter(id -> !own.owns(id.workflow()))
        .forEach(id -> facts.add(new Fact.WriteForgotten(id)));
    store.openKeys().stream()
        .map(SharedKey::id)
        .filter(id -> id.shard(own.shards()) != shard)
        .forEach(id -> facts.add(new Fact.KeyFreed(id)));
    store.lockTickets().stream()
        .map(LockTicket::bid)
        .filter(bid -> !own.owns(bid.lock()))
        .forEach(bid -> facts.add(new Fact.LockLeft(bid)));
    store.live().stream()
        .filter(key -> !own.owns(key))
        .forEach(key -> facts.add(new Fact.WorkflowLeft(key)));
    return facts;
  }

  /** Workers, keepers and other shards tell one leader from the next only by its term. */
  private void reopen(List<Fact> facts, @Nullable Descent descent) {
    stopCopying();
    List<List<Fact>> parts = Lists.partition(facts, FACTS_PER_BATCH);
    if (parts.size() > 1) {
      busy = true;
      List<Fact> rest = facts.subList(FACTS_PER_BATCH, facts.size());
      node.append(new Batch(parts.getFirst()), () -> reopen(rest, descent));
    } else {
      log(facts, new Remit.Serving(descent), used ? () -> renewTerm(term) : () -> {});
    }
  }

  private void renewTerm(long after) {
    busy = true;
    node.renewTerm(after);
  }

  private void emptyIfAbandoned(long attempt) {
    if (shard >= shards && hasEnded(attempt)) {
      log(List.of(new Fact.Emptied()), new Remit.Spare(attempt));
    }
  }

  /** Takes a part of its parent's copy. {@code onStored} runs if it is, or was, committed. */
  public void take(Consignment part, Runnable onStored) {
    boolean isLate = part.lateAmong() != null;
    if (holds(part) || (isLate && hasBegun())) {
      onStored.run();
    } else if (!busy && isNext(part) && (!isLate || isFromItsParent(part))) {
      if (term <= part.parentsTerm()) {
        // A child is its parent's successor: its calls, grants and names must all come later.
        renewTerm(part.parentsTerm());
      } else {
        store(part, onStored);
      }
    }
  }

  /** A later leader of a sealed parent has the same to send, and the switch may rest on this. */
  private boolean holds(Consignment part) {
    return switch (remit) {
      case Remit.Filled filled -> filled.attempt() == part.attempt();
      case Remit.Filling filling ->
          compare(part, filling) == 0 && part.number() < filling.consignments();
      case Remit.Serving _, Remit.Sealed _, Remit.Spare _ -> false;
    };
  }

  /** What it holds is then later than anything that a forebear could send. */
  private boolean hasBegun() {
    return remit instanceof Remit.Sealed
        || (remit instanceof Remit.Serving(var descent) && descent != null);
  }

  /** A forebear that has missed several growths may know less than a nearer one. */
  private boolean isFromItsParent(Consignment late) {
    return growth != null
        && growth.stage() == Growth.GrowthStage.DONE
        && growth.attempt() == late.attempt()
        && Objects.equals(late.lateAmong(), growth.from());
  }

  private boolean isNext(Consignment part) {
    boolean first = part.number() == 0;
    return switch (remit) {
      case Remit.Serving(var descent) -> first && descent == null && !used;
      case Remit.Spare(long attempt) -> first && part.attempt() > attempt;
      case Remit.Filled filled -> first && part.attempt() > filled.attempt();
      case Remit.Filling filling ->
          first
              ? compare(part, filling) > 0
              : compare(part, filling) == 0 && part.number() == filling.consignments();
      case Remit.Sealed _ -> false;
    };
  }

  /** Which copy began later. */
  private static int compare(Consignment part, Remit.Filling held) {
    return part.attempt() != held.attempt()
        ? Long.compare(part.attempt(), held.attempt())
        : Long.compare(part.parentsTerm(), held.parentsTerm());
  }

  private void store(Consignment part, Runnable onStored) {
    var facts = new ArrayList<>(part.facts());
    if (part.number() == 0 && (remit instanceof Remit.Filling || remit instanceof Remit.Filled)) {
      facts.addFirst(new Fact.Emptied());
    }
    Remit next =
        part.descent() != null
            ? new Remit.Filled(part.attempt(), part.descent())
            : new Remit.Filling(part.attempt(), part.parentsTerm(), part.number() + 1);
    log(facts, next, onStored);
  }

  private void log(List<Fact> facts, Remit next) {
    log(facts, next, () -> {});
  }

  private void log(List<Fact> facts, Remit next, Runnable onCommit) {
    var all = new ArrayList<>(facts);
    all.add(new Fact.RemitChanged(next));
    busy = true;
    node.append(
        new Batch(all),
        () -> {
          remit = next;
          busy = false;
          onCommit.run();
          review();
        });
  }
}
