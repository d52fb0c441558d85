package dev.forkline.replication.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LogFilesTest {
  @TempDir Path root;

  /** A truncation at a segment's first entry deletes the segment, and the next entry remakes it. */
  @Test
  void aSegmentThatTakesTheNameOfADeletedOneHasItsNameSyncedOnce() throws Exception {
    Path dir = Files.createDirectory(root.resolve("current"));
    Path segment = dir.resolve("log_inprogress_7");
    var log = new LogFiles(dir, root.resolve("damaged"));
    Path events = root.resolve("syncs.jfr");

    try (var recording = new Recording()) {
      recording.enable("jdk.FileForce").withThreshold(Duration.ZERO).withoutStackTrace();
      recording.start();
      for (int term = 1; term <= 3; term++) {
        Files.deleteIfExists(segment);
        Files.createFile(segment);
        log.syncSegmentName();
        log.syncSegmentName();
      }
      log.releaseSegment();
      recording.dump(events);
    }

    assertThat(RecordingFile.readAllEvents(events))
        .filteredOn(event -> event.hasField("path"))
        .filteredOn(sync -> dir.toString().equals(sync.getString("path")))
        .hasSize(3);
  }

  @Test
  void aClosedSegmentIsSyncedBeforeTheNextCounts() throws Exception {
    Path dir = Files.createDirectory(root.resolve("current"));
    Path first = Files.createFile(dir.resolve("log_inprogress_0"));
    var log = new LogFiles(dir, root.resolve("damaged"));
    log.syncSegmentName();
    Files.move(first, dir.resolve("log_0-6"));
    Files.createFile(dir.resolve("log_inprogress_7"));
    Path events = root.resolve("syncs.jfr");

    try (var recording = new Recording()) {
      recording.enable("jdk.FileForce").withThreshold(Duration.ZERO).withoutStackTrace();
      recording.start();
      log.syncSegmentName();
      log.releaseSegment();
      recording.dump(events);
    }

    assertThat(RecordingFile.readAllEvents(events))
        .filteredOn(event -> event.hasField("path"))
        .extracting(sync -> sync.getString("path"))
        .contains(first.toString());
  }
}
