package dev.forkline.coordinator.process;

import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Stops a node whose state can no longer be trusted. The other replicas carry on. */
public final class Halt {
  private static final Logger LOG = LoggerFactory.getLogger(Halt.class);
  private static final int EXIT_SOFTWARE = 70;

  private Halt() {}

  /** The same task, except that anything it throws ends the process, with no shutdown hooks. */
  public static Runnable onFailure(String who, Runnable task) {
    return () -> {
      try {
        task.run();
      } catch (Throwable bug) {
        try {
          LOG.error(
              "Halting, because {} failed. Start this node again, and report this.", who, bug);
        } finally {
          Runtime.getRuntime().halt(EXIT_SOFTWARE);
        }
      }
    };
  }
}
