package dev.forkline.coordinator.health;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class DiskSpeedsTest {
  private static final List<String> ALL = List.of("a", "b", "c");

  private final DiskSpeeds disks = new DiskSpeeds();

  @Test
  void aDiskThatStaysSlowDoesNotSeemQuickBetweenItsSyncs() {
    for (long now = 0; now < 20_000; now += 400) {
      disks.syncs.read("a", Math.max(2, now % 2_500 - 300), now);

      if (now >= 2_500) {
        assertThat(disks.syncs.millis("a")).as("at %d ms", now).isGreaterThan(1_500);
      }
    }
  }

  @Test
  void oneThatIsCuredSoonDoes() {
    disks.syncs.read("a", 2_000, 0);
    disks.syncs.read("a", 2, 3_100);

    assertThat(disks.syncs.millis("a")).isEqualTo(2);
  }

  @Test
  void onlyADiskThatIsSlowAndMuchSlowerIsPassedOver() {
    assertThat(reading(1, 40, 1_200).quickest(ALL)).containsExactly("a", "b");
    assertThat(reading(5_800, 2_000, 1_200).quickest(ALL)).containsExactly("b", "c");
  }

  @Test
  void aHandOverThatCanWaitNeedsAQuickHeirAndAQuickMajority() {
    assertThat(reading(5_800, 2, 2).allowAHandOver("b", ALL)).isTrue();
    assertThat(disks.allowAHandOver("a", ALL)).isFalse();
    assertThat(reading(5_800, 2, 1_200).allowAHandOver("b", ALL)).isFalse();
  }

  private DiskSpeeds reading(long... millis) {
    disks.syncs.retain(List.of());
    for (int i = 0; i < millis.length; i++) {
      disks.syncs.read(ALL.get(i), millis[i], 0);
    }
    return disks;
  }
}
