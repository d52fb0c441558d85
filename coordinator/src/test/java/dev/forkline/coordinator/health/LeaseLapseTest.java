<<<<<<< HEAD
package dev.forkline.coordinator.health;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LeaseLapseTest {
  private final LeaseLapse lapse = new LeaseLapse();

  @Test
  void shortLapsesDoNotAddUp() {
    for (long at = 0; at < 20_000; at += 2_000) {
      assertThat(lapse.lasts(true, at)).isFalse();
      assertThat(lapse.lasts(true, at + 1_600)).isFalse();
      assertThat(lapse.lasts(false, at + 1_800)).isFalse();
    }
  }

  @Test
  void oneThatLastsIsTheNodesOwn() {
    assertThat(lapse.lasts(true, -1_000)).isFalse();
    assertThat(lapse.lasts(true, 1_000)).isTrue();
    assertThat(lapse.lasts(false, 1_200)).isFalse();
  }
}
||||||| 60528240 (Set the unreleased features and speed work aside)
=======
package dev.forkline.coordinator.health;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class LeaseLapseTest {
  private static final Vitals CALM = vitals(false, true);
  private static final Vitals FULL = vitals(true, true);
  private static final Vitals LAPSED = vitals(true, false);

  private final LeaseLapse lapse = new LeaseLapse();
  private long now;

  @Test
  void anOverloadedNodeKeepsItsShardsFromPeersThatAreAsFull() {
    for (int i = 0; i < 10; i++) {
      assertThat(fallsSickWithin(3_000, LAPSED, FULL, FULL)).isFalse();
      assertThat(fallsSickWithin(400, FULL, LAPSED, FULL)).isFalse();
    }
  }

  @Test
  void nobodyIsToBlameWhenAllLeasesEndTogether() {
    assertThat(fallsSickWithin(600, LAPSED, CALM, CALM)).isFalse();
    assertThat(fallsSickWithin(60_000, LAPSED, LAPSED, LAPSED)).isFalse();
  }

  @Test
  void aFullNodeThatHearsNoPeerForAMomentKeepsItsShards() {
    assertThat(fallsSickWithin(3_000, LAPSED)).isFalse();
    assertThat(fallsSickWithin(3_000, LAPSED)).isTrue();
  }

  @Test
  void peersWithRoomSoonTakeOver() {
    assertThat(fallsSickWithin(1_200, LAPSED, CALM, FULL)).isTrue();
  }

  @Test
  void evenFullPeersTakeOverFromANodeThatGetsNoLeaseAtAll() {
    assertThat(fallsSickWithin(5_200, LAPSED, FULL, LAPSED)).isTrue();
  }

  private boolean fallsSickWithin(long millis, Vitals own, Vitals... peers) {
    for (long until = now + millis; now < until; now += 200) {
      if (lapse.isOwnFault(own, List.of(peers), now)) {
        return true;
      }
    }
    return false;
  }

  private static Vitals vitals(boolean strained, boolean leased) {
    return new Vitals(1, 0, 0, false, 0.5, 0.5, false, false, strained, false, leased);
  }
}
>>>>>>> parent of 60528240 (Set the unreleased features and speed work aside)
