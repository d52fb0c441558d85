package dev.forkline.coordinator.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class AbsencesTest {
  private static final List<String> ALL = List.of("c0", "c1", "c2");

  private final Absences absences = new Absences(10 * Sync.RENEW_MILLIS);

  @Test
  void onlyAnUnbrokenAbsenceMakesACoordinatorDeadAndItsReturnRevivesIt() {
    for (int restart = 0; restart < 3; restart++) {
      away(9);
      assertThat(absences.dead()).isEmpty();
      absences.count(ALL, ALL);
    }

    away(10);
    assertThat(absences.dead()).containsExactly("c2");

    absences.count(ALL, ALL);
    assertThat(absences.dead()).isEmpty();
  }

  private void away(int rounds) {
    for (int round = 0; round < rounds; round++) {
      absences.count(ALL, List.of("c0", "c1"));
    }
  }
}
