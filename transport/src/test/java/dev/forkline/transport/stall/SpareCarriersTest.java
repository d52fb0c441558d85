package dev.forkline.transport.stall;

import static com.google.common.util.concurrent.Uninterruptibles.sleepUninterruptibly;
import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.testkit.SmallJvm;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.function.BooleanSupplier;
import jdk.management.VirtualThreadSchedulerMXBean;
import org.junit.jupiter.api.Test;

class SpareCarriersTest {
  @Test
  void aClassThatWaitsBehindAVirtualThreadLoadsAndTheSparesGoBack() throws IOException {
    assertThat(SmallJvm.run(64, Node.class)).contains("Loaded: true. Carriers: 1.");
  }

  static final class Node {
    private static final Duration PATIENCE = Duration.ofSeconds(60);
    private static final Object MONITOR = new Object();

    private Node() {}

    public static void main(String[] words) throws InterruptedException {
      System.setProperty("jdk.virtualThreadScheduler.parallelism", "1");
      StallWatchdog.start();
      var scheduler = ManagementFactory.getPlatformMXBean(VirtualThreadSchedulerMXBean.class);
      Thread loader;
      synchronized (MONITOR) {
        Thread nextInLine = Thread.startVirtualThread(Node::enter);
        await(() -> nextInLine.getState() == Thread.State.BLOCKED);
        loader = Thread.ofPlatform().start(() -> Late.use());
        await(() -> loader.getState() == Thread.State.BLOCKED);
        var mounted = new CountDownLatch(1);
        for (int i = 0; i < 5; i++) {
          Thread.startVirtualThread(
              () -> {
                mounted.countDown();
                Late.use();
              });
        }
        mounted.await();
      }
      boolean loaded = loader.join(PATIENCE);
      await(() -> scheduler.getParallelism() == 1);
      System.out.printf("Loaded: %s. Carriers: %d.%n", loaded, scheduler.getParallelism());
      Runtime.getRuntime().halt(0);
    }

    private static void enter() {
      synchronized (MONITOR) {
        System.out.println("Entered.");
      }
    }

    private static void await(BooleanSupplier condition) {
      long began = System.nanoTime();
      while (!condition.getAsBoolean() && System.nanoTime() - began < PATIENCE.toNanos()) {
        sleepUninterruptibly(Duration.ofMillis(10));
      }
    }
  }

  /** A virtual thread keeps its carrier while it waits for this class. */
  private static final class Late {
    static {
      Node.enter();
    }

    private Late() {}

    static void use() {}
  }
}
