package dev.forkline.coordinator.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class StoreReadersTest {
  @Test
  void aCrowdOfReadersDoesNotStandBeforeAnotherNamespace() {
    try (var readers = new StoreReaders()) {
      var disk = new Semaphore(0);
      var read = new AtomicInteger();
      for (int reader = 0; reader < 1000; reader++) {
        readers
            .forSteps("crowd", 1)
            .execute(
                () -> {
                  disk.acquireUninterruptibly();
                  read.incrementAndGet();
                });
      }
      var before = CompletableFuture.supplyAsync(read::get, readers.forSteps("quiet", 1));

      disk.release(10);

      assertThat(before.join()).isLessThanOrEqualTo(10);
      disk.release(1000);
    }
  }

  @Test
  @Timeout(60)
  void aReadThatWaitsForItsDiskHoldsUpNoOther() throws Exception {
    try (var readers = new StoreReaders()) {
      var other = new CompletableFuture<String>();
      var slow = CompletableFuture.supplyAsync(other::join, readers.forSteps("a", 1));
      readers.forSteps("a", 1).execute(() -> other.complete("read"));

      assertThat(slow.get()).isEqualTo("read");
    }
  }
}
