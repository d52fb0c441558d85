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
  void shortLapsesDoNotAddUp() {
    for (int i = 0; i < 10; i++) {
      assertThat(fallsSickWithin(1_800, vitals(false, false), CALM, CALM)).isFalse();
      assertThat(fallsSickWithin(200, CALM, CALM, CALM)).isFalse();
    }
  }

  @Test
  void oneThatLastsIsTheNodesOwn() {
    assertThat(lapse.isOwnFault(vitals(false, false), List.of(CALM), -1_000)).isFalse();
    assertThat(lapse.isOwnFault(vitals(false, false), List.of(CALM), 1_000)).isTrue();
    assertThat(lapse.isOwnFault(CALM, List.of(CALM), 1_200)).isFalse();
  }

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
    assertThat(fallsSickWithin(2_200, LAPSED, CALM, FULL)).isTrue();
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
