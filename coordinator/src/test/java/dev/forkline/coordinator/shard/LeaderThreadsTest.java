package dev.forkline.coordinator.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.protocol.FromWorker;
import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.state.CallId;
import dev.forkline.transport.Cadence;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class LeaderThreadsTest {
  private final AtomicLong now = new AtomicLong();
  private final Cadence cadence = new Cadence(now::get);
  @AutoClose private final LeaderThreads threads = new LeaderThreads(2, cadence, () -> {});

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLongTurnHoldsUpNoOther(boolean ticking) throws Exception {
    setTicking(ticking);
    var other = new CompletableFuture<String>();
    var ended = new CompletableFuture<String>();

    threads.execute(() -> ended.complete(other.join()));
    threads.execute(() -> other.complete("served"));

    assertThat(ended.get()).isEqualTo("served");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anAlarmCanBeMovedOrCancelled(boolean ticking) throws Exception {
    setTicking(ticking);
    var rung = new LinkedBlockingQueue<String>();
    Runnable moved = () -> rung.add("moved");
    Runnable cancelled = () -> rung.add("cancelled");

    threads.setAlarm(moved, 3_600_000);
    synchronized (threads) {
      threads.setAlarm(cancelled, 1);
      threads.cancelAlarm(cancelled);
    }
    threads.setAlarm(moved, 30);

    assertThat(rung.take()).isEqualTo("moved");
  }

  @Test
  void nothingIsLeftWaitingWhenTheTickStartsOrStops() throws Exception {
    var done = new Semaphore(0);
    for (int round = 0; round < 100; round++) {
      setTicking(round % 2 == 0);
      if (round % 4 < 2) {
        threads.execute(done::release);
      } else {
        threads.setAlarm(() -> threads.execute(done::release), round % 11);
      }
      setTicking(round % 2 != 0);
      done.acquire();
    }
    assertThat(done.availablePermits()).isZero();
  }

  private void setTicking(boolean ticking) {
    now.addAndGet(2_000_000_000);
    for (int i = 0; ticking && i < 1_000; i++) {
      now.addAndGet(1_000_000);
      cadence.heard(new FromWorker.ReadEnded(new CallId(0, 1, i), new Outcome.NotSent(), 5_000));
    }
    assertThat(cadence.tickNanos() > 0).isEqualTo(ticking);
  }
}
