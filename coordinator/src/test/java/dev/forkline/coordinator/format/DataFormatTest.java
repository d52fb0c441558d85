package dev.forkline.coordinator.format;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.forkline.coordinator.process.ChecksummedFile;
import dev.forkline.core.codec.Formats;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DataFormatTest {
  @TempDir Path root;

  @Test
  void noFlippedBitChangesTheFormat() throws IOException {
    Path file = root.resolve("format");
    new DataFormat(file).raiseTo(Formats.OLDEST_LINKED);
    byte[] sound = Files.readAllBytes(file);

    for (int bit = 0; bit < Byte.SIZE; bit++) {
      byte[] flipped = sound.clone();
      flipped[sound.length - 2] ^= (byte) (1 << bit);
      Files.write(file, flipped);

      assertThat(new DataFormat(file).get()).isEqualTo(Formats.OLDEST_LINKED);
      assertThat(file).hasBinaryContent(sound);
    }
  }

  @Test
  void whatANewerReleaseHasRaisedIsRefused() throws IOException {
    Path file = root.resolve("format");
    new DataFormat(file).raiseTo(Formats.NEWEST + 1);

    assertThatThrownBy(() -> new DataFormat(file)).hasMessageContaining("Upgrade this node");
  }

  @Test
  void aLabelThatAnOlderReleaseRaisedWithoutTheCopyStands() throws IOException {
    Path file = root.resolve("format");
    assertThat(new DataFormat(file).get()).isEqualTo(Formats.FIRST);
    Files.writeString(file, "Forkline data, format 2\n");

    assertThat(new DataFormat(file).get()).isEqualTo(Formats.SECOND);
  }

  @Test
  void aSealedFileThatStaysUnreadableIsDamaged() throws IOException {
    Path file = Files.createSymbolicLink(root.resolve("cluster"), root); // Each read of it fails.

    assertThatThrownBy(() -> ChecksummedFile.read(file, Integer.class))
        .isInstanceOf(ChecksummedFile.DamagedException.class);
  }
}
