package dev.forkline.cli;

import static dev.forkline.cli.Shell.forkline;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackupSyncTest {
  private static final String EMPTY_ZIP = "PK\5\6" + "\0".repeat(18);

  @Test
  void theNameOfASavedBackupOutlastsAPowerCut(@TempDir Path root) throws IOException {
    Path backups = Files.createDirectory(root.resolve("backups"));
    Path events = root.resolve("events.jfr");
    try (var node = new StandInNode(_ -> EMPTY_ZIP);
        var recording = new Recording()) {
      recording.enable("jdk.FileForce").withThreshold(Duration.ZERO).withoutStackTrace();
      recording.start();
      forkline("backup", backups.resolve("b.zip"), "--address", node.address(), "--token", "t")
          .exits(0);
      recording.dump(events);
    }

    assertThat(RecordingFile.readAllEvents(events))
        .filteredOn(event -> event.hasField("path"))
        .extracting(sync -> Path.of(sync.getString("path")).normalize())
        .contains(backups);
  }
}
