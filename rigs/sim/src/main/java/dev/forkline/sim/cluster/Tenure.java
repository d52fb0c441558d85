package dev.forkline.sim.cluster;

import static dev.forkline.sim.world.Violation.require;
import static java.util.Objects.requireNonNull;

import dev.forkline.core.growth.Consignment;
import dev.forkline.core.growth.Growth;
import dev.forkline.core.growth.Steward;
import dev.forkline.core.growth.StewardPorts;
import dev.forkline.core.shard.ShardTerm;
import dev.forkline.core.state.Batch;
import dev.forkline.core.state.Descent;
import dev.forkline.core.state.Fact;
import dev.forkline.core.state.MemoryStore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One node's hold on a log for one term: the shell of a production {@link Steward}. */
final class Tenure implements StewardPorts {
  private static final long RESEND_MILLIS = 300;

  final Coordinator node;
  final long number;
  final MemoryStore store = new MemoryStore();
  final Steward steward;

  private final Cluster cluster;
  private final ShardLog log;
  private final int shard;
  private @Nullable Term serving;
  private @Nullable Runnable onCommit;
  private boolean appendingDecided;
  private int applied;
  private boolean over;

  Tenure(Cluster cluster, Coordinator node, ShardLog log, int shard, long number) {
    this.cluster = cluster;
    this.node = node;
    this.log = log;
    this.shard = shard;
    this.number = number;
    cluster.world.tell(this, () -> "leads " + log);
    log.entriesFrom(0).forEach(store::apply);
    store.sweepPrograms(); // No seed lasts for the day that a real store waits.
    applied = log.entriesFrom(0).size();
    steward =
        new Steward(
            shard, number, store, this, cluster.world.dice().oneOf(1, 3_000, 1 << 20, 1 << 20));
  }

  void heed(int shards, @Nullable Growth growth) {
    node.run(() -> unlessOver(() -> steward.heed(shards, growth)));
  }

  @Nullable Term serving() {
    return serving;
  }

  boolean leads() {
    return log.isLedBy(this);
  }

  boolean isOver() {
    return over;
  }

  /** Whether the batch in flight is the leader's, and not the steward's. */
  boolean isAppendingDecided() {
    return appendingDecided;
  }

  void appendDecided(Batch batch, Runnable then) {
    append(batch, then);
    appendingDecided = true;
  }

  @Override
  public void append(Batch batch, Runnable then) {
    require(onCommit == null, "one batch is in flight at a time", this);
    appendingDecided = false;
    onCommit = then;
    log.append(this, batch);
  }

  /**
   * If it has been deposed meanwhile, its replica may hold its successor's entries too. A real node
   * ends a leader before any such entry. Only growth relies on that, since only it takes away what
   * is stored.
   */
  void onCommitted() {
    for (Batch batch : log.entriesFrom(applied)) {
      if (serving != null && batch.facts().stream().anyMatch(Fact.RemitChanged.class::isInstance)) {
        require(!leads(), "a steward ends its own leader before it logs", this);
        resign();
      }
      store.apply(batch);
      steward.applied(batch);
      applied++;
    }
    Runnable then = requireNonNull(onCommit);
    onCommit = null;
    unlessOver(then);
  }

  @Override
  public long now() {
    return node.clock();
  }

  @Override
  public void after(long millis, Runnable then) {
    node.after(millis, () -> unlessOver(then));
  }

  private void unlessOver(Runnable task) {
    if (!over) {
      task.run();
    }
  }

  @Override
  public boolean isPressed() {
    return now() % 3 == 0;
  }

  @Override
  public void serve(int shards, @Nullable Descent descent) {
    long skew = cluster.world.maxSkewMillis();
    serving = new Term(cluster, this, new ShardTerm(shard, shards, number, skew, descent));
  }

  @Override
  public void stopServing(Runnable then) {
    endTerm();
    if (onCommit == null) {
      after(0, then);
    } else {
      onCommit = then;
    }
  }

  private void endTerm() {
    if (serving != null) {
      serving.end();
      serving = null;
    }
  }

  @Override
  public void send(Consignment consignment, Consumer<Boolean> onAnswer) {
    var answered = new AtomicBoolean();
    Consumer<Boolean> once =
        stored -> {
          if (!answered.getAndSet(true) && !over) {
            onAnswer.accept(stored);
          }
        };
    int child = consignment.child();
    Coordinator to = cluster.logs.get(child).believedLeader();
    if (to != null) {
      Runnable answer = () -> cluster.network.send(to, node, () -> once.accept(true));
      cluster.network.send(
          node, to, () -> to.withTenure(child, its -> its.steward.take(consignment, answer)));
    }
    after(RESEND_MILLIS, () -> once.accept(false));
  }

  @Override
  public void renewTerm(long after) {
    log.skipTerms(after);
    node.after(0, this::resign);
  }

  void resign() {
    if (!over) {
      cluster.world.tell(this, () -> "resigns");
      over = true;
      endTerm();
      log.checkLeader();
    }
  }

  @Override
  public String toString() {
    return node + "/s" + shard + "t" + number;
  }
}
