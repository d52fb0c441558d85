package dev.forkline.coordinator.shard;

import static java.util.concurrent.CompletableFuture.delayedExecutor;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.util.concurrent.MoreExecutors;
import dev.forkline.coordinator.clock.ClusterClock;
import dev.forkline.coordinator.peers.PeerQuestion;
import dev.forkline.coordinator.placement.Topology;
import dev.forkline.coordinator.process.Threads;
import dev.forkline.core.codec.Codec;
import dev.forkline.core.codec.Formats;
import dev.forkline.core.codec.Since;
import dev.forkline.core.growth.Consignment;
import dev.forkline.core.growth.Headway;
import dev.forkline.core.growth.Steward;
import dev.forkline.core.growth.StewardPorts;
import dev.forkline.core.history.BatchPacker;
import dev.forkline.core.state.Batch;
import dev.forkline.core.state.Descent;
import dev.forkline.core.state.Store;
import dev.forkline.replication.Log;
import dev.forkline.store.failure.StoreFailedException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The shell of one term's {@link Steward}. It has no thread while the cluster does not grow. */
final class StewardShell implements StewardPorts {
  @Since(Formats.FOURTH)
  record Consigned() {}

  static final PeerQuestion<Consignment, Consigned> CONSIGN =
      new PeerQuestion<>("consign", Consignment.class, Consigned.class);

  private static final Logger LOG = LoggerFactory.getLogger(StewardShell.class);
  private static final long CONSIGNMENT_BYTES = 1 << 20;
  private static final long RESEND_MILLIS = 3_000;
  private static final long PAUSE_MILLIS = 100;
  private static final long PAUSE_AFTER_BUG_MILLIS = 1_000;
  private static final Executor THREADS = Threads.onDemand("steward");

  private final ShardReplica replica;
  private final Log log;
  private final long term;
  private final NodeServices node;
  private final LongSupplier delayMillis;
  private final Steward steward;
  private final Executor inTurn = MoreExecutors.newSequentialExecutor(THREADS);
  private volatile boolean over;

  StewardShell(
      ShardReplica replica,
      Log log,
      long term,
      Store store,
      NodeServices node,
      LongSupplier delayMillis) {
    this.delayMillis = delayMillis;
    this.replica = replica;
    this.log = log;
    this.term = term;
    this.node = node;
    steward = new Steward(log.group(), term, store, this, CONSIGNMENT_BYTES);
  }

  /** Has the steward look at this node's copy of the metadata. */
  void heed() {
    run(
        () -> {
          Topology topology = node.metadata().requireTopology();
          steward.heed(topology.shards(), topology.growth());
        });
  }

  void applied(Batch batch) {
    steward.applied(batch);
  }

  Headway headway() {
    return steward.headway();
  }

  /** It never completes if the part is not taken. Its sender tries again. */
  CompletableFuture<Consigned> take(Consignment part) {
    var stored = new CompletableFuture<Consigned>();
    run(() -> steward.take(part, () -> stored.complete(new Consigned())));
    return stored;
  }

  void stir() {
    run(steward::stirIfSpare);
  }

  void end() {
    over = true;
  }

  private void run(Runnable task) {
    inTurn.execute(
        () -> {
          try {
            if (!over) {
              task.run();
            }
          } catch (RuntimeException e) {
            if (!over) { // Otherwise its store may have been closed under it.
              giveUp(e);
            }
          }
        });
  }

  /** The next leader would copy the same, and could fail the same way for ever. */
  private void giveUp(RuntimeException cause) {
    LOG.error("Shard {} met an error as it grew, and gives up its term", log.group(), cause);
    String where = "shard " + log.group() + " met an error on " + node.mesh().self();
    String what = cause instanceof StoreFailedException ? " (" + cause.getMessage() + ")" : "";
    var _ = node.metadata().abandonGrowth(where + what);
    after(PAUSE_AFTER_BUG_MILLIS, () -> log.resign(term));
  }

  @Override
  public long now() {
    return ClusterClock.monotonicMillis();
  }

  @Override
  public void after(long millis, Runnable then) {
    if (millis == 0) {
      run(then);
    } else {
      delayedExecutor(millis, MILLISECONDS, this::run).execute(then);
    }
  }

  @Override
  public boolean isPressed() {
    return node.admission().isPressedBy(delayMillis.getAsLong());
  }

  @Override
  public void serve(int shards, @Nullable Descent descent) {
    replica.serve(term, shards, descent);
  }

  @Override
  public void stopServing(Runnable then) {
    awaitLastBatch(replica.stopServing(term), then);
  }

  private void awaitLastBatch(@Nullable LeaderShell ended, Runnable then) {
    if (ended == null || ended.inFlight() == null) {
      run(then);
    } else {
      after(1, () -> awaitLastBatch(ended, then));
    }
  }

  @Override
  public void append(Batch batch, Runnable onCommit) {
    int format = node.format().get();
    byte[] entry = Codec.encode(BatchPacker.pack(batch, BatchPacker.INLINE_BYTES, format), format);
    var _ = log.append(term, entry).thenRun(() -> run(onCommit)); // A failure ends the term.
  }

  @Override
  public void send(Consignment part, Consumer<Boolean> onAnswer) {
    if (over) {
      return; // The store may have been set back while this was read from it.
    }
    if (part.lateAmong() != null && node.format().get() < Formats.SIXTH) {
      after(RESEND_MILLIS, () -> onAnswer.accept(false));
      return;
    }
    node.mesh()
        .askLeader(part.child(), CONSIGN, () -> part, 0, RESEND_MILLIS)
        .whenComplete(
            (_, failure) ->
                after(failure == null ? 0 : PAUSE_MILLIS, () -> onAnswer.accept(failure == null)));
  }

  @Override
  public void renewTerm(long after) {
    if (after > term) {
      log.skipTerms(term, after);
    } else {
      log.renewTerm(term);
    }
  }
}
