package dev.forkline.coordinator.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.coordinator.process.Threads;
import dev.forkline.coordinator.shard.BulkTurns.BulkTurn;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ScheduledExecutorService;
import org.junit.jupiter.api.Test;

class BulkTurnsTest {
  @Test
  void leadersGoInOrderAndSmallBatchesShareATurn() {
    ScheduledExecutorService stopped = Threads.pool("turns", 1);
    stopped.close();
    var turns = new BulkTurns(2, stopped);
    BulkTurn first = turns.request(() -> {});
    BulkTurn deposed = turns.request(() -> {});
    BulkTurn second = turns.request(() -> {});
    BulkTurn third = turns.request(() -> {});
    deposed.end();
    first.keep(5 << 20);
    assertThat(second.isGranted()).isFalse();

    first.end();
    first.end();
    assertThat(second.isGranted()).isTrue();
    assertThat(third.isGranted()).isFalse();

    second.keep(300 << 10);
    assertThat(third.isGranted()).isTrue();
    assertThat(deposed.isGranted()).isFalse();
  }

  @Test
  void aStalledLogGivesUpItsTurn() throws InterruptedException {
    try (ScheduledExecutorService timer = Threads.pool("turns", 1)) {
      var turns = new BulkTurns(2, timer);
      var granted = new CountDownLatch(1);
      turns.request(() -> {});
      BulkTurn next = turns.request(granted::countDown);

      granted.await();
      assertThat(next.isGranted()).isTrue();
    }
  }
}
