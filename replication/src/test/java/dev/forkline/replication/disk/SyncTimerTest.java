package dev.forkline.replication.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;

class SyncTimerTest {
  private long now;
  private SyncTimer.Sync disk = () -> {};
  private final SyncTimer timer = new SyncTimer(() -> disk.run(), () -> now);

  @Test
  void oneSlowSyncIsForgivenAndSeveralAreNot() {
    sync(2, 2, 2, 2, 900);
    assertThat(timer.millis()).isEqualTo(2);

    sync(300, 400);
    assertThat(timer.millis()).isEqualTo(300);
  }

  @Test
  void aSyncThatHangsShowsBeforeItEnds() {
    disk =
        () -> {
          now += 5_000;
          assertThat(timer.millis()).isEqualTo(5_000);
          assertThat(timer.usualMillis()).isZero();
        };
    timer.sample();
  }

  @Test
  void aDiskThatFailsIsNotTakenForAQuickOne() {
    disk =
        () -> {
          throw new IOException("Input/output error");
        };
    timer.sample();
    now += 700;
    timer.sample();
    assertThat(timer.millis()).isEqualTo(700);

    sync(1, 1, 1);
    assertThat(timer.millis()).isEqualTo(1);
  }

  private void sync(long... durations) {
    for (long millis : durations) {
      disk = () -> now += millis;
      timer.sample();
    }
  }
}
