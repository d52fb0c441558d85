package dev.forkline.coordinator.backup;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A slow backup must not fill the disk with what has expired meanwhile. */
class BackupRoomTest {
  @Test
  void whatExpiresFirstIsSentFirst() {
    var one = taken(0, "history-9.blob", "history-10.blob", "000007.sst");
    var other = taken(1, "history-3.blob", "history-4.blob");

    assertThat(SendingOrder.of(List.of(one, other)))
        .map(SendingOrder.Entry::name)
        .containsExactly(
            "000007.sst", "history-9.blob", "history-3.blob", "history-10.blob", "history-4.blob");
  }

  private static Checkpoints.Taken taken(int shard, String... files) {
    return new Checkpoints.Taken(
        "c0", shard, "", Stream.of(files).collect(Collectors.toMap(it -> it, _ -> 1L)));
  }

  @Test
  void backupsGiveWayOnlyIfThatFreesRoomWhichIsShort(@TempDir Path data) throws IOException {
    Path stored = data.resolve("stored");
    try (var sparse = new RandomAccessFile(stored.toFile(), "rw")) {
      sparse.setLength(100 << 20);
    }
    Path checkpoints = Files.createDirectory(data.resolve("checkpoints"));
    Files.createLink(checkpoints.resolve("of one backup"), stored);
    Files.createLink(checkpoints.resolve("of another"), stored);
    assertThat(PinnedRoom.isNeeded(checkpoints, 400 << 20)).isFalse();

    Files.delete(stored);

    assertThat(PinnedRoom.isNeeded(checkpoints, 400 << 20)).isTrue();
    assertThat(PinnedRoom.isNeeded(checkpoints, 600 << 20)).isFalse();
  }
}
