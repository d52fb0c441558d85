package dev.forkline.coordinator.preload;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.state.Status;
import org.junit.jupiter.api.Test;

class LeaderRehearsalTest {
  @Test
  void itGoesThroughEveryStep() {
    assertThat(LeaderRehearsal.play()).containsOnly(Status.COMPLETED);
  }
}
