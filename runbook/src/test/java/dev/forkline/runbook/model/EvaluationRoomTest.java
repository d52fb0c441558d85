package dev.forkline.runbook.model;

import static dev.forkline.runbook.Fixtures.runbook;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.runbook.Evaluated;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.expression.EvaluationRoom;
import dev.forkline.runbook.json.LazyView;
import dev.forkline.runbook.json.Usage;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;

class EvaluationRoomTest {
  private static final int LARGE = 4_000_000;

  private final Runbook runbook = runbook("steps: [{id: a, tool: logs}]\noutput: ${{ steps.a }}");
  private final EvaluationRoom room = EvaluationRoom.ofHeap(800 << 20);
  private final Semaphore fetches = new Semaphore(0);
  private final List<String> fetchers = new CopyOnWriteArrayList<>();
  private final Semaphore texts = new Semaphore(0);

  @Test
  void oneGoesOnBeyondTheRoomAndTheNextWaitsUnlessItIsSmall() throws InterruptedException {
    Thread within = start("heavy", LARGE);
    Thread beyond = start("heavy", LARGE);
    fetches.acquire(2);
    Thread third = start("heavy", LARGE);

    assertThat(fetches.availablePermits()).as("it has not fetched its value").isZero();
    assertThat(evaluate("heavy", 1_000, () -> {}).value()).hasToString("1");

    texts.release(3);
    within.join();
    beyond.join();
    third.join();
    assertThat(fetches.availablePermits()).isOne();
  }

  @Test
  void aQuietNamespaceFindsRoomWhileAnotherWaits() throws InterruptedException {
    var threads = new ArrayList<Thread>();
    for (int i = 0; i < 60; i++) {
      threads.add(start("heavy", 1_100_000));
    }
    assertThat(fetches.drainPermits()).isLessThan(60);

    threads.add(start("quiet", 1_100_000));

    assertThat(fetches.availablePermits()).as("it has fetched its value").isOne();
    texts.release(threads.size());
    for (Thread thread : threads) {
      thread.join();
    }
  }

  @Test
  void namespacesTakeTurnsBeyondTheRoom() throws InterruptedException {
    Thread first = start("heavy", 10 * LARGE);
    Thread second = start("heavy", 10 * LARGE);
    Thread quiet = start("quiet", 10 * LARGE);

    texts.release(3);
    first.join();
    second.join();
    quiet.join();

    assertThat(fetchers).containsExactly("heavy", "quiet", "heavy");
  }

  /** Returns once it waits, for room or for its text. */
  private Thread start(String namespace, int textBytes) throws InterruptedException {
    Runnable slowFetch =
        () -> {
          fetchers.add(namespace);
          fetches.release();
          texts.acquireUninterruptibly();
        };
    Thread thread =
        Thread.ofPlatform().daemon().start(() -> evaluate(namespace, textBytes, slowFetch));
    while (LockSupport.getBlocker(thread) == null) {
      Thread.sleep(1);
    }
    return thread;
  }

  private Evaluated evaluate(String namespace, int textBytes, Runnable onFetch) {
    var view =
        LazyView.of(
            Usage.whole(),
            textBytes,
            () -> {
              onFetch.run();
              return "1".getBytes(UTF_8);
            });
    return room.house(
        namespace,
        () -> runbook.output(runbook.firstScope("w", 0, Json.parse("{}")).with(0, view)));
  }
}
