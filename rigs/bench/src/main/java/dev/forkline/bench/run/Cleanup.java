package dev.forkline.bench.run;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;

/** Stops what was started, last first, at the end of a block or on Ctrl-C. */
public final class Cleanup implements AutoCloseable {
  private final Deque<AutoCloseable> started = new ArrayDeque<>();
  private final Thread hook = new Thread(this::stopAll, "cleanup");
  private boolean stopped;

  public interface Starter<T> {
    T start() throws IOException;
  }

  public Cleanup() {
    Runtime.getRuntime().addShutdownHook(hook);
  }

  /** Holds the lock while starting, so that Ctrl-C cannot come between a start and its record. */
  public synchronized <T extends AutoCloseable> T start(Starter<T> starter) throws IOException {
    if (stopped) {
      throw new IOException("interrupted");
    }
    var resource = starter.start();
    started.push(resource);
    return resource;
  }

  public synchronized void leaveRunning() {
    started.clear();
  }

  @Override
  public void close() {
    stopAll();
    try {
      Runtime.getRuntime().removeShutdownHook(hook);
    } catch (IllegalStateException e) {
      // The process is already ending, and the hook has nothing left to do.
    }
  }

  private synchronized void stopAll() {
    stopped = true;
    while (!started.isEmpty()) {
      try {
        started.pop().close();
      } catch (Exception e) {
        System.err.println("Could not clean up: " + e.getMessage());
      }
    }
  }
}
