package dev.forkline.coordinator.membership;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class LeadRampTest {
  private static final int BUSY = 2_500;

  private final LeadRamp ramp = new LeadRamp();
  private long now;

  /** The shards that it asks for in this time. */
  private List<Integer> pass(long millis, boolean hasRoom, Integer... missing) {
    var asked = new ArrayList<Integer>();
    for (long end = now + millis; now < end; now += LeadRequests.EVERY_MILLIS) {
      Integer next = ramp.next(List.of(missing), hasRoom, now);
      if (next != null) {
        asked.add(next);
      }
    }
    return asked;
  }

  @Test
  void aColdNodeTakesOneShardAtATimeAndIsReadyOnceItCarriesThemAll() {
    assertThat(pass(3_000, false, 4, 7)).isEmpty();
    assertThat(pass(1_000, true, 4, 7)).containsExactly(4);
    assertThat(pass(3_000, false, 7)).isEmpty();
    assertThat(pass(1_000, true, 7)).containsExactly(7);
    pass(10_000, false);
    pass(1_000, true);
    assertThat(ramp.settles(BUSY)).isFalse();

    pass(1_000, true);
    assertThat(ramp.settles(BUSY)).isTrue();
  }

  @Test
  void aNodeWithLittleWorkIsReadyAtOnceAndStaysSoWhenWorkComes() {
    assertThat(ramp.settles(10)).isTrue();
    pass(3_000, false, 4);
    assertThat(ramp.settles(BUSY)).isTrue();
  }

  @Test
  void aNodeThatNeverHasRoomStillAsksForEachShardAndIsReadyInTheEnd() {
    assertThat(pass(LeadRamp.MAX_MILLIS_TO_SETTLE, false, 4, 7)).startsWith(4, 7, 4).hasSize(8);
    assertThat(ramp.settles(BUSY)).isFalse();

    pass(500, false, 4, 7);
    assertThat(ramp.settles(BUSY)).isTrue();
  }
}
