package dev.forkline.replication.ratis;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.replication.HostConfig.Tuning;
import org.junit.jupiter.api.Test;

class BacklogTest {
  private static final long GIB = 1L << 30;

  @Test
  void aLogIsKeptUntilTheSnapshotIsTheShorterWay() {
    assertThat(Backlog.isShorter(50_000, GIB, 2 * GIB, Tuning.DEFAULT)).isTrue();
    assertThat(Backlog.isShorter(50_000, GIB, GIB / 2, Tuning.DEFAULT)).isFalse();
  }

  @Test
  void manySmallEntriesDoNotFillTheHeap() {
    assertThat(Backlog.isShorter(200_000, GIB, 2 * GIB, Tuning.DEFAULT)).isFalse();
  }
}
