package dev.forkline.replication.ratis;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.replication.HostConfig.Tuning;
import org.junit.jupiter.api.Test;

class BacklogTest {
  private static final long GIB = 1L << 30;

  private final Backlog backlog = new Backlog(50_000, GIB);

  @Test
  void aLogIsKeptUntilTheSnapshotIsTheShorterWay() {
    assertThat(backlog.isWorthKeeping(2 * GIB, 100 * GIB, Tuning.DEFAULT)).isTrue();
    assertThat(backlog.isWorthKeeping(GIB / 2, 100 * GIB, Tuning.DEFAULT)).isFalse();
  }

  @Test
  void itDoesNotFillTheDisk() {
    assertThat(backlog.isWorthKeeping(2 * GIB, 10 * GIB, Tuning.DEFAULT)).isFalse();
  }

  @Test
  void manySmallEntriesDoNotFillTheHeap() {
    assertThat(new Backlog(200_000, GIB).isWorthKeeping(2 * GIB, 100 * GIB, Tuning.DEFAULT))
        .isFalse();
  }
}
