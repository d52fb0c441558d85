package dev.forkline.api.observe;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.coordinator.catalog.Level;
import java.util.List;
import org.junit.jupiter.api.Test;

class CommitCountsTest {
  private long now;
  private final CommitCounts tallies = new CommitCounts(3, () -> now);

  @Test
  void aNewcomerIsCountedAsOtherUntilAnIdleNameGivesUpItsPlace() {
    List.of("busy", "idle", "also-idle", "new").forEach(this::count);
    assertThat(names()).containsExactlyInAnyOrder("busy", "idle", "also-idle", CommitCounts.OTHER);

    for (int round = 0; round < 2; round++) {
      count("busy");
      now += CommitCounts.IDLE_MILLIS;
      count("new");
    }

    assertThat(names()).containsExactlyInAnyOrder("busy", "new", CommitCounts.OTHER);
  }

  private void count(String namespace) {
    tallies.of(Level.runbook(namespace, "triage"));
  }

  private List<String> names() {
    return tallies.read(_ -> true).stream().map(tally -> tally.level().namespace()).toList();
  }
}
