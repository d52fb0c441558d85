package dev.forkline.replication.ratis;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PartsTest {
  private final Parts parts = new Parts();

  @Test
  void anEntryThatADeposedLeaderLeftHalfLoggedIsNeverApplied() {
    assertThat(parts.add(Parts.split(1, new byte[Parts.PART_BYTES + 1]).getFirst())).isNull();
    assertThat(parts.add(Parts.split(2, new byte[] {7}).getFirst())).containsExactly(7);
  }

  @Test
  void anEntryWhoseMiddleWasRefusedIsNeverApplied() {
    var records = Parts.split(1, new byte[3 * Parts.PART_BYTES]);
    assertThat(parts.add(records.getFirst())).isNull();
    assertThat(parts.add(records.getLast())).isNull();
  }
}
