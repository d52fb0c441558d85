package dev.forkline.replication.ratis;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class EntryChunksTest {
  private final EntryChunks parts = new EntryChunks();

  @Test
  void anEntryThatADeposedLeaderLeftHalfLoggedIsNeverApplied() {
    assertThat(parts.add(EntryChunks.split(1, new byte[EntryChunks.PART_BYTES + 1]).getFirst()))
        .isNull();
    assertThat(parts.add(EntryChunks.split(2, new byte[] {7}).getFirst())).containsExactly(7);
  }

  @Test
  void anEntryWhoseMiddleWasRefusedIsNeverApplied() {
    var records = EntryChunks.split(1, new byte[3 * EntryChunks.PART_BYTES]);
    assertThat(parts.add(records.getFirst())).isNull();
    assertThat(parts.add(records.getLast())).isNull();
  }
}
