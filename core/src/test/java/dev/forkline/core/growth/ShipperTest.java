package dev.forkline.core.growth;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.growth.Growth.GrowthStage;
import dev.forkline.core.state.Batch;
import dev.forkline.core.state.Descent;
import dev.forkline.core.state.Fact;
import dev.forkline.core.state.KeyId;
import dev.forkline.core.state.MemoryStore;
import dev.forkline.testkit.KnownBug;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** When sixteen parents under steady traffic are sealed, by how long their children take. */
class ShipperTest {
  private static final int PARENTS = 16;
  private static final long LOOK_MILLIS = 100;
  private static final long QUICK = 200;
  private static final long SLOW = 900;

  private record Task(long at, long number, Runnable work) {}

  private final Queue<Task> due =
      new PriorityQueue<>(Comparator.comparingLong(Task::at).thenComparingLong(Task::number));
  private final List<Shipper> shippers = new ArrayList<>();
  private ToLongFunction<Consignment> storingMillis = _ -> QUICK;
  private Growth growth = copyingAfter(0);
  private long tasks;
  private long now;

  @Test
  void aGrowthEndsThoughSomeRoundIsAlwaysSlow() {
    storingMillis = part -> (now / 2_000 + part.child()) % 8 < 2 ? SLOW : QUICK;

    copyUntil(60_000);

    assertThat(growth.stage()).isEqualTo(GrowthStage.DONE);
    assertThat(growth.failures()).isZero();
  }

  @Test
  void butItWaitsAFewSecondsForAShorterPause() {
    storingMillis = _ -> now < 4_000 ? SLOW : QUICK;

    copyUntil(4_000);
    assertThat(growth.stage()).isEqualTo(GrowthStage.COPYING);

    runUntil(6_000);
    assertThat(growth.stage()).isEqualTo(GrowthStage.DONE);
  }

  @Test
  void andItsLastAttemptWaitsForQuickRounds() {
    growth = copyingAfter(Growth.MAX_FAILURES - 1);
    storingMillis = _ -> SLOW;

    copyUntil(60_000);

    assertThat(growth.stage()).isEqualTo(GrowthStage.COPYING);
  }

  @Test
  void noShardStopsWhileTwoRoundsOfOneWouldFillTheSeal() {
    storingMillis = part -> part.child() == PARENTS ? Growth.MAX_SEAL_MILLIS / 2 : QUICK;

    copyUntil(60_000);

    assertThat(growth).isEqualTo(copyingAfter(0));
  }

  @Test
  void norWhileAChildHasStoppedAnswering() {
    storingMillis =
        part -> {
          if (part.child() == PARENTS) {
            return now < 10_000 ? QUICK : 100_000;
          }
          return now < 12_000 ? 2_000 : QUICK;
        };

    copyUntil(60_000);

    assertThat(growth).isEqualTo(copyingAfter(0));
  }

  /** A child needs an election before it takes the first part of a parent's later term. */
  @Test
  @KnownBug("copy-restarts")
  void aGrowthEndsThoughSomeParentHasAlwaysJustChangedItsLeader() {
    storingMillis = part -> part.number() == 0 ? 3_000 : QUICK;
    for (int i = 1; i <= 30; i++) {
      int shard = i % PARENTS;
      later(
          2_000L * i,
          () -> {
            shippers.get(shard).stop();
            shippers.set(shard, started(shard, now));
          });
    }

    copyUntil(60_000);

    assertThat(growth.stage()).isEqualTo(GrowthStage.DONE);
  }

  private static Growth copyingAfter(int failures) {
    int to = 2 * PARENTS;
    return new Growth(
        1 + failures, PARENTS, PARENTS, to, GrowthStage.COPYING, 0, to, failures, null);
  }

  private void copyUntil(long millis) {
    IntStream.range(0, PARENTS).forEach(shard -> shippers.add(started(shard, 1)));
    look();
    runUntil(millis);
  }

  private Shipper started(int shard, long term) {
    var parent = new Descent(shard, PARENTS, List.of());
    var shipper = new Shipper(growth, parent, term, new MemoryStore(), new Ports(), 1 << 20);
    shipper.start();
    return shipper;
  }

  private void look() {
    growth = growth.next(shippers.stream().map(Shipper::headway).toList(), now);
    if (growth.stage() == GrowthStage.SEALING) {
      shippers.forEach(Shipper::finish);
    } else {
      IntStream.range(0, PARENTS).forEach(this::changeWhatMoves);
    }
    later(LOOK_MILLIS, this::look);
  }

  private void changeWhatMoves(int shard) {
    KeyId key =
        IntStream.iterate(0, i -> i + 1)
            .mapToObj(i -> new KeyId("default", "pager", "k" + i))
            .filter(id -> id.shard(2 * PARENTS) == shard + PARENTS)
            .findFirst()
            .orElseThrow();
    shippers.get(shard).changes.note(new Batch(List.of(new Fact.KeyFreed(key))));
  }

  private void later(long millis, Runnable work) {
    due.add(new Task(now + millis, tasks++, work));
  }

  private void runUntil(long millis) {
    while (due.element().at() <= millis && growth.isUnderWay()) {
      Task next = due.remove();
      now = next.at();
      next.work().run();
    }
  }

  private final class Ports implements StewardPorts {
    @Override
    public long now() {
      return now;
    }

    @Override
    public void after(long millis, Runnable then) {
      later(millis, then);
    }

    @Override
    public boolean isPressed() {
      return false;
    }

    @Override
    public void send(Consignment part, Consumer<Boolean> onAnswer) {
      later(storingMillis.applyAsLong(part), () -> onAnswer.accept(true));
    }

    @Override
    public void serve(int shards, @Nullable Descent descent) {}

    @Override
    public void stopServing(Runnable then) {}

    @Override
    public void append(Batch batch, Runnable onCommit) {}

    @Override
    public void renewTerm(long after) {}
  }
}
