package dev.forkline.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.growth.Consignment;
import dev.forkline.core.growth.Growth;
import dev.forkline.core.growth.Growth.GrowthStage;
import dev.forkline.core.growth.Steward;
import dev.forkline.core.growth.StewardPorts;
import dev.forkline.core.history.BatchPacker;
import dev.forkline.core.state.Batch;
import dev.forkline.core.state.Descent;
import dev.forkline.core.state.Fact;
import dev.forkline.core.state.Program;
import dev.forkline.core.state.Remit;
import dev.forkline.runbook.Json;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;

/** One real store, which the stewards of a parent and a child split in two. */
abstract class GrowthFixture extends StoreFixture {
  static final int CONSIGNMENT_BYTES = 100_000;
  static final Program PROGRAM = new Program("triage", Json.NULL, Map.of());

  private final Queue<Runnable> due = new ArrayDeque<>();
  @Nullable Descent served;
  boolean pressed;
  long longestRestMillis;
  ShardStore child;
  Steward parentsSteward;
  private Steward childsSteward;

  @BeforeEach
  void openChild() throws IOException {
    child = stores.shard(1);
    child.restore(null);
    store.apply(new Batch(List.of(new Fact.ProgramLogged(PROGRAM))));
    parentsSteward = new Steward(0, 1, store, new Ports(store), CONSIGNMENT_BYTES);
    childsSteward = new Steward(1, 2, child, new Ports(child), CONSIGNMENT_BYTES);
  }

  static Facts moving(long startedAt) {
    return moving("w", startedAt);
  }

  static Facts moving(String prefix, long startedAt) {
    return IntStream.iterate(0, i -> i + 1)
        .mapToObj(i -> Facts.of(prefix + i, startedAt))
        .filter(it -> it.key().shard(2) == 1)
        .findFirst()
        .orElseThrow();
  }

  void grow() {
    reach(GrowthStage.COPYING);
    reach(GrowthStage.SEALING);
    assertThat(parentsSteward.headway().delivered()).isTrue();
    reach(GrowthStage.DONE);
  }

  void reach(GrowthStage stage) {
    reach(stage, () -> {});
  }

  /** {@code meanwhile} runs before the stewards have done anything about it. */
  void reach(GrowthStage stage, Runnable meanwhile) {
    heed(new Growth(1, 1, 1, 2, stage, 0, 2, 0, null), meanwhile);
  }

  void electTheChildWith(Remit remit) {
    child.apply(new Batch(List.of(new Fact.RemitChanged(remit))));
    childsSteward = new Steward(1, 3, child, new Ports(child), CONSIGNMENT_BYTES);
  }

  void heed(Growth growth, Runnable meanwhile) {
    parentsSteward.heed(growth.shards(), growth);
    childsSteward.heed(growth.shards(), growth);
    meanwhile.run();
    for (int i = 0; i < 500 && !due.isEmpty(); i++) { // A copy that has caught up keeps looking.
      due.remove().run();
    }
  }

  void commit(ShardStore to, Batch batch) {
    to.apply(BatchPacker.pack(batch, BatchPacker.INLINE_BYTES));
    (to.equals(store) ? parentsSteward : childsSteward).applied(batch);
  }

  final class Ports implements StewardPorts {
    private final ShardStore own;

    Ports(ShardStore own) {
      this.own = own;
    }

    @Override
    public long now() {
      return clock.get();
    }

    @Override
    public void after(long millis, Runnable then) {
      longestRestMillis = Math.max(longestRestMillis, millis);
      due.add(then);
    }

    @Override
    public boolean isPressed() {
      return pressed;
    }

    @Override
    public void serve(int shards, @Nullable Descent descent) {
      served = descent;
    }

    @Override
    public void stopServing(Runnable then) {
      due.add(then);
    }

    @Override
    public void append(Batch batch, Runnable onCommit) {
      commit(own, batch);
      due.add(onCommit);
    }

    @Override
    public void send(Consignment consignment, Consumer<Boolean> onAnswer) {
      due.add(() -> childsSteward.take(consignment, () -> onAnswer.accept(true)));
    }

    @Override
    public void renewTerm(long after) {}
  }
}
