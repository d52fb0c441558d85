package dev.forkline.coordinator.process;

import com.google.common.base.Throwables;
import java.io.IOException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Stops a node whose state can no longer be trusted. The other replicas carry on. */
public final class Halt {
  private static final Logger LOG = LoggerFactory.getLogger(Halt.class);
  private static final int EXIT_SOFTWARE = 70;

  private Halt() {}

  /** The same task, except that anything it throws ends the process, with no shutdown hooks. */
  public static Runnable onFailure(String who, Runnable task) {
    return onIoFailure(who, task::run);
  }

  /** A task that uses the disk. */
  public interface DiskTask {
    void run() throws IOException;
  }

  public static Runnable onIoFailure(String who, DiskTask task) {
    return () -> {
      try {
        task.run();
      } catch (Throwable failure) {
        halt(who, failure);
      }
    };
  }

  /**
   * From now on, the process ends if the calling thread fails, or any other dies for want of memory
   * or of a new thread. The JVM's own flag covers only the heap.
   */
  public static void onLostThreads() {
    Thread.currentThread().setUncaughtExceptionHandler((_, failure) -> halt("its start", failure));
    Thread.setDefaultUncaughtExceptionHandler(
        (thread, failure) -> {
          if (failure instanceof OutOfMemoryError) {
            halt("the thread " + thread.getName(), failure);
          }
          System.err.print(
              "Exception in thread \"%s\" %s"
                  .formatted(thread.getName(), Throwables.getStackTraceAsString(failure)));
        });
  }

  private static void halt(String who, Throwable cause) {
    try {
      LOG.error("Halting, because {} failed. Start this node again, and report this.", who, cause);
    } finally {
      Runtime.getRuntime().halt(EXIT_SOFTWARE);
    }
  }
}
