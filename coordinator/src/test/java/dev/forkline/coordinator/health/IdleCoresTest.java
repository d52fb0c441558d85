package dev.forkline.coordinator.health;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class IdleCoresTest {
  @Test
  void neitherStolenTimeNorAForbiddenCoreIsIdle() {
    String stat =
        """
        cpu  150 0 0 175 0 0 0 75 0 0
        cpu0 0 0 0 100 0 0 0 0 0 0
        cpu1 100 0 0 0 0 0 0 0 0 0
        cpu2 25 0 0 0 0 0 0 75 0 0
        cpu4 25 0 0 75 0 0 0 0 0 0
        intr 7
        """;

    assertThat(new IdleCores().share("Name:\tjava\nCpus_allowed_list:\t1-2,4\n", stat))
        .isEqualTo(0.25);
  }
}
