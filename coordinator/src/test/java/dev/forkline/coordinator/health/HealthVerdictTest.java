package dev.forkline.coordinator.health;

import static org.assertj.core.api.Assertions.assertThat;

import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class HealthVerdictTest {
  private static final long STEP_MILLIS = 200;

  private final HealthVerdict illness = new HealthVerdict(0);
  private long now;

  @Test
  void hiccupsAndOneLongPauseAreNoSickness() {
    for (int hiccup = 0; hiccup < 20; hiccup++) {
      read(Ailment.SLOW_DISK, 800);
      assertThat(illness.isUnproven()).isFalse();
      read(null, 1_000);
    }
    now += 30_000;
    read(Ailment.STARVED_CPU, STEP_MILLIS);

    assertThat(illness.isUnproven()).isFalse();
  }

  @Test
  void aSickNodeStaysSoThroughAGoodMoment() {
    read(Ailment.SLOW_DISK, HealthVerdict.ONSET_MILLIS);
    read(null, 600);

    assertThat(illness.ailment()).isEqualTo(Ailment.SLOW_DISK);
  }

  @Test
  void oneWorseReadingDoesNotCostANodeThatIsBehindAllItsShards() {
    read(Ailment.BEHIND, 2_000);

    read(Ailment.STARVED_CPU, STEP_MILLIS);
    assertThat(illness.ailment()).isEqualTo(Ailment.BEHIND);

    read(Ailment.STARVED_CPU, HealthVerdict.ONSET_MILLIS);
    assertThat(illness.ailment()).isEqualTo(Ailment.STARVED_CPU);
  }

  @Test
  void eachRelapseDoublesTheTrialUntilItIsForgotten() {
    for (long seconds : new long[] {10, 20, 40, 80, 80}) {
      assertThat(trialSeconds()).isEqualTo(seconds);
    }
    read(null, HealthVerdict.FORGOTTEN_MILLIS);

    assertThat(trialSeconds()).isEqualTo(10);
  }

  @Test
  void aDelayIsExcusedFromTheFirstBadReadingButNotForEver() {
    assertThat(illness.isSettingIn()).isFalse();
    read(Ailment.BEHIND, STEP_MILLIS);
    assertThat(illness.isSettingIn()).isTrue();

    read(Ailment.BEHIND, 10_000);
    assertThat(illness.isSettingIn()).isFalse();
  }

  private long trialSeconds() {
    read(Ailment.BEHIND, 3_000);
    long curedAt = now;
    while (illness.isUnproven()) {
      read(null, STEP_MILLIS);
    }
    return (now - curedAt) / 1_000;
  }

  private void read(@Nullable Ailment found, long millis) {
    for (long until = now + millis; now < until; ) {
      now += STEP_MILLIS;
      illness.read(found, now);
    }
  }
}
