package dev.forkline.sim.cluster;

import static java.util.Objects.requireNonNull;

import dev.forkline.core.codec.Codec;
import dev.forkline.core.history.BatchPacker;
import dev.forkline.core.state.Batch;
import dev.forkline.core.state.Fact;
import dev.forkline.core.state.MemoryStore;
import dev.forkline.core.state.Phase;
import dev.forkline.core.state.Progress;
import dev.forkline.core.state.Remit;
import dev.forkline.core.state.Store;
import dev.forkline.core.state.Write;
import dev.forkline.runbook.Json;
import dev.forkline.sim.world.Dice;
import dev.forkline.sim.world.Fault;
import dev.forkline.sim.world.Race;
import dev.forkline.sim.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A shard's replicated log, as its leaders see it. It promises only what Raft does: a committed
 * entry stays, and a leader is seated after every entry of an earlier term that will ever commit.
 */
final class ShardLog {
  private final Cluster cluster;
  private final World world;
  private final Dice dice;
  private final int shard;
  private final long roundMillis;
  private final int inlineBytes;
  private final List<Batch> entries = new ArrayList<>();
  private final MemoryStore committed = new MemoryStore();
  private @Nullable Tenure latest;
  private @Nullable Tenure previous;

  /** The latest term's batch whose fate is open. */
  private @Nullable Batch tail;

  private boolean electing = true;
  private long terms;

  ShardLog(Cluster cluster, int shard) {
    this.cluster = cluster;
    this.shard = shard;
    world = cluster.world;
    dice = world.dice();
    roundMillis = dice.millis(2, 60);
    inlineBytes = dice.oneOf(0, 60, BatchPacker.INLINE_BYTES);
  }

  Store committed() {
    return committed;
  }

  List<Batch> entriesFrom(int index) {
    return entries.subList(index, entries.size());
  }

  boolean isLedBy(Tenure term) {
    return term.equals(latest) && !electing;
  }

  @Nullable Coordinator believedLeader() {
    Tenure term = previous != null && !previous.isOver() && dice.chance(0.4) ? previous : latest;
    return term == null ? null : term.node;
  }

  void append(Tenure term, Batch batch) {
    if (!term.equals(latest)) {
      lose(batch);
      return;
    }
    tail = batch;
    long stall = world.strikes(Fault.LOG_STALL) ? dice.millis(50, 6_000) : 0;
    world.after(dice.millis(1, roundMillis) + stall, () -> replicate(term));
  }

  private void replicate(Tenure term) {
    if (!isLedBy(term) || tail == null) {
      return;
    }
    if (world.strikes(Fault.UNKNOWN_PROPOSAL)) {
      term.node.run(term::resign);
    } else if (world.now() < Math.max(term.node.muteUntil, term.node.deafUntil)) {
      world.after(200, () -> replicate(term));
    } else {
      commit(term, tail);
      cluster.nemesis.atBoundary(term.node);
      term.node.run(term::onCommitted);
    }
  }

  private void commit(Tenure term, Batch batch) {
    tail = null;
    Batch packed = BatchPacker.pack(batch, inlineBytes);
    entries.add(
        cluster.setting.throughCodec() ? Codec.decode(Codec.encode(packed), Batch.class) : packed);
    Batch stored = whole(batch);
    stored.facts().forEach(fact -> world.tell(this, () -> "commits " + Narrator.of(fact)));
    if (!term.isAppendingDecided()) {
      committed.apply(stored); // A copy is no news to the oracle.
      return;
    }
    cluster.oracle.committed(stored.withItems(committed::progress), term.number, term.node.skew);

    committed.apply(stored);
    cluster.onCommit.accept(stored);
  }

  /** The batch as the oracle takes it: with each write's order, and no stand-in. */
  private Batch whole(Batch batch) {
    return new Batch(batch.facts().stream().map(this::whole).map(this::withSignals).toList());
  }

  private Fact withSignals(Fact fact) {
    if (!(fact instanceof Fact.Advanced(var key, var runbook, long startedAt, var progress))) {
      return fact;
    }
    Progress before = committed.progress(key);
    return new Fact.Advanced(
        key,
        runbook,
        startedAt,
        progress.withSignalBodies(
            it ->
                it.body() == null || it.body().standIn() == null
                    ? it.body()
                    : requireNonNull(requireNonNull(before).signalFor(it.step())).body()));
  }

  private Fact whole(Fact fact) {
    return switch (fact) {
      case Fact.WriteMoved(var id, var state) ->
          new Fact.WriteChanged(new Write(requireNonNull(committed.order(id)), state));
      // A new leader logs a doubt again with the stand-in that it found.
      case Fact.Advanced(var key, var runbook, long startedAt, var progress)
          when progress.phase() instanceof Phase.Doubting(var step, var doubt, _)
              && doubt.args().standIn() != null -> {
        Json args =
            ((Phase.Doubting) requireNonNull(committed.progress(key)).phase()).doubt().args();
        yield new Fact.Advanced(
            key,
            runbook,
            startedAt,
            progress.withPhase(new Phase.Doubting(step, doubt.withArgs(args))));
      }
      default -> fact;
    };
  }

  private void lose(Batch batch) {
    world.reachedIf(
        batch.facts().stream().anyMatch(fact -> fact instanceof Fact.StepCommitted)
            && batch.facts().stream()
                .anyMatch(f -> f instanceof Fact.WriteChanged(var write) && isReleased(write)),
        Race.INTENT_LOST_WITH_INPUTS);
  }

  private static boolean isReleased(Write write) {
    return write.state().stage() instanceof Write.Stage.Released;
  }

  /** Followers that have not heard from their leader start an election. */
  void checkLeader() {
    if (latest != null && (latest.isOver() || !latest.node.isInTouch())) {
      depose();
    }
  }

  /** The leader loses its majority. It finds out some time later, and acts until then. */
  void depose() {
    Tenure term = latest;
    if (term != null && !electing) {
      world.tell(this, () -> "deposes " + term);
      cluster.oracle.deposed(shard, term.number);
      electing = true;
      term.node.after(dice.millis(1, 10_000), term::resign);
      world.after(dice.millis(2, 1_500), this::elect);
    }
  }

  void elect() {
    List<Coordinator> candidates = cluster.coordinators.stream().filter(Host::isInTouch).toList();
    if (candidates.isEmpty()) {
      world.after(dice.millis(100, 1_000), this::elect);
      return;
    }
    if (latest != null && tail != null) {
      settleTail(latest, tail);
    }
    world.reachedIf(
        committed.writes().stream().anyMatch(ShardLog::isReleased), Race.SHARD_MOVES_DURING_WRITE);
    previous = latest;
    world.reachedIf(committed.remit() instanceof Remit.Sealed, Race.SEALED_SHARD_MOVES);
    var next = new Tenure(cluster, dice.among(candidates), this, shard, ++terms);
    latest = next;
    next.node.lead(shard, next);
    electing = false;
  }

  void skipTerms(long through) {
    terms = Math.max(terms, through);
  }

  private void settleTail(Tenure term, Batch batch) {
    if (dice.chance(0.5)) {
      world.tell(this, () -> "drops the last batch of " + term);
      tail = null;
      lose(batch);
      return;
    }
    world.reachedIf(!batch.facts().isEmpty(), Race.PREDECESSOR_COMMITS_LATE);
    commit(term, batch);
    if (dice.chance(0.5)) {
      // A majority did have it, and their answers were slow.
      term.node.after(dice.millis(1, 5_000), term::onCommitted);
    }
  }

  @Nullable String leftovers() {
    if (electing || tail != null) {
      return this + " has no leader, or a batch in flight";
    }
    if (!(committed.remit() instanceof Remit.Serving || committed.remit() instanceof Remit.Spare)) {
      return this + " is still " + committed.remit();
    }
    return Stream.of(
            committed.live(), committed.writes(), committed.openKeys(), committed.lockTickets())
        .filter(left -> !left.isEmpty())
        .map(left -> this + " still stores " + left)
        .findFirst()
        .orElse(null);
  }

  @Override
  public String toString() {
    return "shard " + shard;
  }
}
