package dev.forkline.runbook;

import static dev.forkline.runbook.Fixtures.runbook;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.runbook.expression.EvaluationRoom;
import dev.forkline.runbook.json.LazyView;
import dev.forkline.runbook.json.Usage;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.AbstractQueuedSynchronizer;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;

class EvaluationRoomTest {
  private static final int LARGE = 4_000_000;

  private final Runbook runbook = runbook("steps: [{id: a, tool: logs}]\noutput: ${{ steps.a }}");
  private final EvaluationRoom room = new EvaluationRoom(100 << 20);
  private final Semaphore fetches = new Semaphore(0);
  private final Semaphore texts = new Semaphore(0);

  @Test
  void oneGoesOnBeyondTheRoomAndTheNextWaitsUnlessItIsSmall() throws InterruptedException {
    Thread within = startLarge();
    fetches.acquire();
    Thread beyond = startLarge();
    fetches.acquire();
    Thread third = startLarge();
    while (!(LockSupport.getBlocker(third) instanceof AbstractQueuedSynchronizer)) {
      Thread.sleep(1);
    }

    assertThat(fetches.availablePermits()).as("it has not fetched its value").isZero();
    assertThat(evaluate(1_000, () -> {}).value()).hasToString("1");

    texts.release(3);
    within.join();
    beyond.join();
    third.join();
    assertThat(fetches.availablePermits()).isOne();
  }

  private Thread startLarge() {
    Runnable slowFetch =
        () -> {
          fetches.release();
          texts.acquireUninterruptibly();
        };
    return Thread.ofPlatform().daemon().start(() -> evaluate(LARGE, slowFetch));
  }

  private Evaluated evaluate(int textBytes, Runnable onFetch) {
    var view =
        LazyView.of(
            Usage.whole(),
            textBytes,
            () -> {
              onFetch.run();
              return "1".getBytes(UTF_8);
            });
    return room.house(
        () -> runbook.output(Scope.start(runbook, "w", 0, Json.parse("{}")).with(0, view)));
  }
}
