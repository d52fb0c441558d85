package dev.forkline.coordinator.shard;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.forkline.coordinator.process.Threads;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ScheduledExecutorService;
import org.jspecify.annotations.Nullable;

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
    private static final long ALONE_MILLIS = 3;

    private final ScheduledExecutorService threads;
    private final SequencedMap<String, Deque<Runnable>> waiting = new LinkedHashMap<>();

    private int serving;
    private boolean helpIsCalled;

    ReadQueue(String name, int size) {
      threads = Threads.pool(name, size);
    }

    /** A commit frees several answers at once. One thread reads them all, while it keeps up. */
    synchronized void add(String namespace, Runnable read) {
      waiting.computeIfAbsent(namespace, _ -> new ArrayDeque<>(2)).add(read);
      if (serving == 0) {
        threads.execute(this::serve);
        serving++;
      } else {
        callHelp();
      }
    }

    private void callHelp() {
      if (!helpIsCalled) {
        var _ = threads.schedule(this::help, ALONE_MILLIS, MILLISECONDS);
        helpIsCalled = true;
      }
    }

    private void help() {
      synchronized (this) {
        helpIsCalled = false;
        if (!waiting.isEmpty()) {
          callHelp();
        }
        serving++;
      }
      serve();
    }

    private void serve() {
      for (Runnable read = next(); read != null; read = next()) {
        read.run();
      }
    }

    private synchronized @Nullable Runnable next() {
      Map.Entry<String, Deque<Runnable>> first = waiting.pollFirstEntry();
      if (first == null) {
        serving--;
        return null;
      }
      Runnable read = first.getValue().remove();
      if (!first.getValue().isEmpty()) {
        waiting.put(first.getKey(), first.getValue());
      }
      return read;
    }
  }
}
