package dev.forkline.coordinator.bucket;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** Works on several items at once, since most of a request to a bucket is waiting. */
final class SideBySide {
  private static final int THREADS = 8;

  interface Work<T> {
    void on(T item) throws IOException;
  }

  private SideBySide() {}

  /** Blocks until no work runs. A failure ends the rest. */
  static <T> void each(Collection<T> items, Work<T> work) throws IOException {
    ExecutorService pool =
        Executors.newFixedThreadPool(
            THREADS, Thread.ofPlatform().name("bucket-", 0).daemon().factory());
    try {
      var all = new ArrayList<Future<T>>();
      for (T item : items) {
        all.add(
            pool.submit(
                () -> {
                  work.on(item);
                  return item;
                }));
      }
      for (Future<T> one : all) {
        one.get();
      }
    } catch (ExecutionException e) {
      throw e.getCause() instanceof IOException failure ? failure : new IOException(e.getCause());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("The work on a bucket was interrupted.");
    } finally {
      pool.shutdownNow();
      pool.close();
    }
  }
}
