package dev.forkline.worker;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class YoungRoomTest {
  private static final long MIB = 1 << 20;

  private final YoungRoom room = new YoungRoom();

  @Test
  void itGrowsWithTheCollectorsShareAndShrinksOnceTheWorkerIsQuiet() {
    assertThat(room.freePercentAfter(5, 10_000, 20 * MIB)).isEqualTo(40);
    assertThat(room.freePercentAfter(150, 10_000, 20 * MIB)).isEqualTo(80);
    assertThat(room.freePercentAfter(50, 10_000, 20 * MIB)).isEqualTo(80);
    assertThat(room.freePercentAfter(5, 10_000, 20 * MIB)).isEqualTo(40);
  }

  @Test
  void muchLiveDataDoesNotMultiplyIntoAHugeHeap() {
    assertThat(room.freePercentAfter(5_000, 10_000, 128 * MIB)).isEqualTo(75);
    assertThat(room.freePercentAfter(5_000, 10_000, 1_000 * MIB)).isEqualTo(40);
  }

  @Test
  void aFullCollectionIsAskedForOnlyIfItPaysAndCanMakeRoom() {
    assertThat(YoungRoom.isCramped(600, 10_000, 200, 30 * MIB)).isTrue();
    assertThat(YoungRoom.isCramped(600, 100_000, 200, 30 * MIB)).isFalse();
    assertThat(YoungRoom.isCramped(600, 10_000, 400, 30 * MIB)).isFalse();
    assertThat(YoungRoom.isCramped(600, 10_000, 200, 200 * MIB)).isFalse();
  }
}
