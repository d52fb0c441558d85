package dev.forkline.coordinator.shard;

import dev.forkline.coordinator.process.Threads;
import java.util.concurrent.Executor;
import java.util.concurrent.ScheduledExecutorService;

/**
 * The threads that read answers from the stores, so that no leader's turn does. Long reads have
 * their own few, where they can neither delay a short answer nor take the whole node.
 */
final class StoreReaders implements AutoCloseable {
  private static final int MAX_STEPS_OF_A_SHORT_READ = 64;

  private final int cores = Runtime.getRuntime().availableProcessors();
  private final ScheduledExecutorService quick =
      Threads.pool("answers", Math.clamp(cores / 2, 2, 4));
  private final ScheduledExecutorService bulk = Threads.pool("pieces", Math.clamp(cores / 4, 1, 4));

  Executor forSteps(int count) {
    return count <= MAX_STEPS_OF_A_SHORT_READ ? quick : bulk;
  }

  Executor forPieces() {
    return bulk;
  }

  @Override
  public void close() {
    quick.close();
    bulk.close();
  }
}
