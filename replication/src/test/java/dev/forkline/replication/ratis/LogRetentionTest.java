package dev.forkline.replication.ratis;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.replication.HostConfig.Tuning;
import org.junit.jupiter.api.Test;

class LogRetentionTest {
  private static final long GIB = 1L << 30;

  @Test
  void aLogIsKeptUntilTheSnapshotIsTheShorterWay() {
    assertThat(LogRetention.isShorter(50_000, GIB, 2 * GIB, Tuning.DEFAULT)).isTrue();
    assertThat(LogRetention.isShorter(50_000, GIB, GIB / 2, Tuning.DEFAULT)).isFalse();
  }

  @Test
  void manySmallEntriesDoNotFillTheHeap() {
    assertThat(LogRetention.isShorter(200_000, GIB, 2 * GIB, Tuning.DEFAULT)).isFalse();
  }
}
