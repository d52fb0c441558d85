package dev.forkline.worker;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class YoungRoomTest {
  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "idle,                        8,  0,     10, 4096, false, 40",
    "quiet again,               200,  0.0001, 20, 4096, false, 40",
    "busy,                       25,  0.02,  40, 4096, true,  80",
    "busy and with room,        100,  0.005, 40, 4096, false, 80",
    "as large as it may be,     250,  0.05, 128, 4096, false, 75",
    "much is live,              500,  0.05, 999, 4096, false, 40",
    "little is live,             60,  0.05,  10, 4096, false, 92",
    "the heap's limit is small,  20,  0.05,  10,   60, false, 75"
  })
  void itGrowsOnlyWhereThatSavesTime(
      String worker,
      long youngMib,
      double share,
      long liveMib,
      long limitMib,
      boolean cramped,
      int free) {
    var room = new YoungRoom(youngMib << 20, share, liveMib << 20, limitMib << 20);

    assertThat(room.isCramped()).isEqualTo(cramped);
    assertThat(room.freePercentOfOld()).isEqualTo(free);
  }
}
