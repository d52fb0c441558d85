package dev.forkline.replication.ratis;

import java.time.Duration;

/**
 * Acts unless it is closed in time. It counts ticks, so a pause of the process does not burn it.
 */
public final class Watchdog implements AutoCloseable {
  private final Thread thread;

  Watchdog(int ticks, Duration tick, Runnable action) {
    thread =
        Thread.ofPlatform()
            .daemon()
            .name("stop-watchdog")
            .start(
                () -> {
                  try {
                    for (int i = 0; i < ticks; i++) {
                      Thread.sleep(tick);
                    }
                    action.run();
                  } catch (InterruptedException closed) {
                    Thread.currentThread().interrupt();
                  }
                });
  }

  @Override
  public void close() {
    thread.interrupt();
  }
}
