package dev.forkline.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.room.ByteBudget;
import dev.forkline.worker.http.ReplyRoom;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class StallsTest {
  private final AtomicLong clock = new AtomicLong();

  @Test
  void aTimeOutThatRunsFirstAfterAPauseSeesIt() throws Exception {
    try (var loop = Executors.newSingleThreadScheduledExecutor()) {
      var stalls = new Stalls(loop, clock::get, () -> false);
      Callable<Long> pausedCall =
          () -> {
            ByteBudget.Reservation portion =
                ByteBudget.unlimited().portion(new ByteBudget.Line("", ""));
            var room = new ReplyRoom(portion, clock::get, stalls::millis, _ -> {});
            stalls.watch();
            clock.addAndGet(1_100);
            return room.waitedMillis();
          };

      assertThat(loop.submit(pausedCall).get()).isBetween(1_075L, 1_100L);
    }
  }

  @Test
  void timeWithNoCallOpenIsNoStall() {
    try (var loop = Executors.newSingleThreadScheduledExecutor()) {
      var stalls = new Stalls(loop, clock::get, () -> false);
      clock.addAndGet(1_100);

      assertThat(stalls.millis()).isZero();
    }
  }

  @Test
  void aStallDuringAWaitCountsOnce() {
    var portion = ByteBudget.unlimited().portion(new ByteBudget.Line("", ""));
    var room = new ReplyRoom(portion, clock::get, clock::get, _ -> {});
    room.beginWait();
    clock.addAndGet(1_000);
    room.endWait();

    assertThat(room.waitedMillis()).isEqualTo(1_000);
  }
}
