package dev.forkline.coordinator.clock;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class ClusterClockTest {
  private static final long NOON = 1_800_000_000_000L;
  private static final long DAY = 86_400_000;

  private long elapsed;

  @Test
  void oneWrongWallClockAmongThreeChangesNothing() {
    for (long error : new long[] {DAY, -DAY}) {
      List<ClusterClock> clocks = List.of(start(error), start(0), start(0));

      run(60_000, clocks);

      clocks.forEach(this::assertRight);
    }
  }

  @Test
  void twoThatDisagreeWaitForTheThird() {
    ClusterClock wrong = start(-DAY);
    ClusterClock right = start(0);
    run(5_000, List.of(wrong, right));
    assertThat(right.isAgreed()).isFalse();

    run(1_000, List.of(wrong, right, start(0)));

    assertRight(wrong);
    assertRight(right);
  }

  @Test
  void aNodeThatRestartsWithAWrongClockTakesTheRunningTime() {
    ClusterClock survivor = start(0);
    run(1_000, List.of(survivor, start(0), start(0)));

    ClusterClock restarted = start(DAY);
    run(60_000, List.of(restarted, survivor));

    assertRight(restarted);
    assertRight(survivor);
  }

  @Test
  void aMachineThatWasSuspendedCatchesUp() {
    var asleep = new AtomicLong();
    var sleeper = new ClusterClock(NOON, () -> elapsed - asleep.get());
    List<ClusterClock> clocks = List.of(sleeper, start(0), start(0));
    run(1_000, clocks);

    elapsed += DAY;
    asleep.set(DAY);
    run(1_000, clocks);

    clocks.forEach(this::assertRight);
  }

  @Test
  void delaysDoNotDragTheTimeBack() {
    List<ClusterClock> clocks = List.of(start(0), start(0), start(0));

    run(3_600_000, clocks);

    clocks.forEach(clock -> assertThat(clock.now()).isEqualTo(NOON + elapsed));
  }

  private ClusterClock start(long error) {
    return new ClusterClock(NOON + elapsed + error, () -> elapsed);
  }

  /** Each reading takes 50 ms to arrive. */
  private void run(long millis, List<ClusterClock> clocks) {
    for (long until = elapsed + millis; elapsed < until; ) {
      List<ClusterClock.Reading> readings = clocks.stream().map(ClusterClock::read).toList();
      elapsed += 50;
      for (int to = 0; to < clocks.size(); to++) {
        for (int from = 0; from < clocks.size(); from++) {
          if (from != to) {
            clocks
                .get(to)
                .heard("c" + System.identityHashCode(clocks.get(from)), readings.get(from));
          }
        }
        clocks.get(to).align(3);
      }
    }
  }

  private void assertRight(ClusterClock clock) {
    assertThat(clock.isAgreed()).isTrue();
    assertThat(clock.now() - NOON - elapsed).isBetween(-200L, 200L);
  }
}
