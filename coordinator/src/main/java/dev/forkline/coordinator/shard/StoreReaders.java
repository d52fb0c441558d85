package dev.forkline.coordinator.shard;

import static java.util.Objects.requireNonNull;

import dev.forkline.coordinator.process.Threads;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;

/**
 * The threads that read answers from the stores, so that no leader's turn does. Long reads have
 * their own few, where they can neither delay a short answer nor take the whole node.
 */
final class StoreReaders implements AutoCloseable {
  private static final int MAX_STEPS_OF_A_SHORT_READ = 64;

  private final int cores = Runtime.getRuntime().availableProcessors();
  private final ReadQueue quick = new ReadQueue("answers", Math.max(2, cores / 2));
  private final ReadQueue bulk = new ReadQueue("pieces", Math.max(1, cores / 4));

  Executor forSteps(String namespace, int count) {
    return read -> (count <= MAX_STEPS_OF_A_SHORT_READ ? quick : bulk).add(namespace, read);
  }

  Executor forPieces(String namespace) {
    return read -> bulk.add(namespace, read);
  }

  @Override
  public void close() {
    quick.threads.close();
    bulk.threads.close();
  }

  /** Namespaces take turns, so a crowd of one's readers does not stand before another's. */
  private static final class ReadQueue {
    private final ExecutorService threads;
    private final SequencedMap<String, Deque<Runnable>> waiting = new LinkedHashMap<>();

    ReadQueue(String name, int size) {
      threads = Threads.pool(name, size);
    }

    void add(String namespace, Runnable read) {
      synchronized (this) {
        waiting.computeIfAbsent(namespace, _ -> new ArrayDeque<>(2)).add(read);
      }
      threads.execute(() -> next().run());
    }

    private synchronized Runnable next() {
      Map.Entry<String, Deque<Runnable>> first = requireNonNull(waiting.pollFirstEntry());
      Runnable read = first.getValue().remove();
      if (!first.getValue().isEmpty()) {
        waiting.put(first.getKey(), first.getValue());
      }
      return read;
    }
  }
}
