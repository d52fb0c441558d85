package dev.forkline.coordinator.process;

import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** Makes the node's thread pools. */
public final class Threads {
  /** Then a thread ends, unless it is its pool's last and a task is scheduled. */
  private static final long IDLE_SECONDS = 20;

  private Threads() {}

  /**
   * Starts each task at once, on an idle thread or a new one. For work that is bounded elsewhere.
   */
  public static Executor onDemand(String name) {
    return Executors.newCachedThreadPool(
        Thread.ofPlatform().name(name + "-", 0).daemon().factory());
  }

  /** Once closed, the pool drops new tasks, since late callbacks are normal while a node stops. */
  public static ScheduledExecutorService pool(String name, int size) {
    var pool =
        new ScheduledThreadPoolExecutor(
            size,
            Thread.ofPlatform().name(name + "-", 0).daemon().factory(),
            new ThreadPoolExecutor.DiscardPolicy());
    pool.setKeepAliveTime(IDLE_SECONDS, TimeUnit.SECONDS);
    pool.allowCoreThreadTimeOut(true);
    pool.setRemoveOnCancelPolicy(true);
    pool.setExecuteExistingDelayedTasksAfterShutdownPolicy(false);
    return pool;
  }
}
