package dev.forkline.replication.disk;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.replication.disk.DiskSpace.Verdict;
import org.junit.jupiter.api.Test;

class DiskSpaceTest {
  private static final long MIB = 1 << 20;

  private long freeMib = 4_000;
  private final DiskSpace room = new DiskSpace(() -> freeMib * MIB, 8_192 * MIB);

  private Verdict offer(int group, long mib, long ownMib) {
    return room.claim(group, mib * MIB, ownMib * MIB);
  }

  @Test
  void threeSnapshotsArriveAtATime() {
    for (int group = 0; group < 3; group++) {
      assertThat(offer(group, 340, 340)).isEqualTo(Verdict.TAKE);
    }
    assertThat(offer(3, 340, 340)).isEqualTo(Verdict.WAIT);

    room.release(1);
    assertThat(offer(3, 340, 340)).isEqualTo(Verdict.TAKE);
  }

  @Test
  void whatHasYetToArriveIsCountedOnce() {
    assertThat(offer(0, 2_000, 0)).isEqualTo(Verdict.TAKE);
    assertThat(offer(1, 1_500, 0)).isEqualTo(Verdict.WAIT);

    room.used(0, 1_900 * MIB);
    freeMib -= 1_900;
    assertThat(offer(1, 900, 0)).isEqualTo(Verdict.TAKE);
  }

  @Test
  void aReplicaDropsItsOwnFilesOnlyIfThatIsNeededAndEnough() {
    assertThat(offer(0, 3_400, 3_000)).isEqualTo(Verdict.TAKE);
    assertThat(offer(0, 3_600, 3_000)).isEqualTo(Verdict.DROP_OWN);
    assertThat(offer(0, 7_000, 3_000)).isEqualTo(Verdict.NO_ROOM);
  }

  @Test
  void keptLogsGiveWayToTheReserveAndToASnapshotThatWaits() {
    assertThat(room.hasSpare()).isTrue();
    assertThat(offer(0, 3_800, 0)).isEqualTo(Verdict.NO_ROOM);
    assertThat(room.hasSpare()).isFalse();

    room.release(0);
    freeMib = 1_000;
    assertThat(room.hasSpare()).isFalse();
  }
}
