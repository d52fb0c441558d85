package dev.forkline.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.replication.wire.Message;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import jdk.jfr.Event;
import jdk.jfr.Name;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordedEvent;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;

/** Killing a process loses no unsynced write, so this watches the syncs themselves. */
class SyncTest extends ClusterStory {
  private static final String COMMIT = "forkline.Commit";
  private static final String VOTE = "forkline.Vote";

  @Name(COMMIT)
  private static final class Commit extends Event {}

  @Name(VOTE)
  private static final class Vote extends Event {}

  private List<RecordedEvent> syncs = List.of();

  @Test
  void everyEntryAndSnapshotIsSyncedBeforeItCounts() throws Exception {
    Path file = root.resolve("syncs.jfr");
    try (var recording = new Recording()) {
      recording.enable("jdk.FileForce").withThreshold(Duration.ZERO).withoutStackTrace();
      recording.start();
      cluster.snapshotEvery = 20;
      cluster.found("a", "b", "c");
      cluster.kill("c"); // So each commit needs both a and b.
      for (int i = 0; i < 100; i++) {
        var commit = new Commit();
        commit.begin();
        cluster.commit("x".repeat(50) + i);
        commit.commit();
      }
      cluster.start("c");
      cluster.assertNothingLost("a", "b", "c");
      recording.dump(file);
    }
    List<RecordedEvent> events = RecordingFile.readAllEvents(file);
    syncs = events.stream().filter(event -> event.hasField("path")).toList();

    // On a quick disk, a sync that nobody waits for often ends within its commit all the same.
    assertThat(syncsOf("", "/log_inprogress_\\d+").map(sync -> sync.getThread().getJavaName()))
        .as("threads that sync the log, none of them in the background")
        .isNotEmpty()
        .noneMatch(name -> name.contains("-flush"));
    var commits = events.stream().filter(event -> event.getEventType().getName().equals(COMMIT));
    assertThat(commits)
        .hasSize(100)
        .allSatisfy(
            commit -> {
              assertThat(syncsOf("a", "/log_inprogress_\\d+"))
                  .anyMatch(sync -> within(sync, commit));
              assertThat(syncsOf("b", "/log_inprogress_\\d+"))
                  .anyMatch(sync -> within(sync, commit));
            });
    assertThat(syncsOf("b", "/current")).as("new segments' names").hasSizeGreaterThan(3);
    for (String made : List.of("/draft/files/entries", "/draft/files", "/draft", "/snapshots")) {
      assertThat(syncsOf("a", made)).as(made).isNotEmpty();
    }
    for (String received : List.of("/incoming/files/entries", "/incoming/files", "/incoming")) {
      assertThat(syncsOf("c", received)).as(received).isNotEmpty();
    }
  }

  @Test
  void aVoteIsSyncedUnderItsNameBeforeItIsGiven() throws Exception {
    cluster.found("a", "b");
    Path file = root.resolve("syncs.jfr");
    try (var recording = new Recording()) {
      recording.enable("jdk.FileForce").withThreshold(Duration.ZERO).withoutStackTrace();
      recording.start();
      cluster.wires.add(
          (call, delivery) -> {
            var vote = new Vote();
            vote.begin();
            Message.Reply reply = delivery.deliver();
            if (call.isRealVote() && reply instanceof Message.Ballot ballot && ballot.granted()) {
              vote.commit();
            }
            return reply;
          });
      cluster.lead("a");
      cluster.lead("b");
      recording.dump(file);
    }
    List<RecordedEvent> events = RecordingFile.readAllEvents(file);
    syncs = events.stream().filter(event -> event.hasField("path")).toList();

    assertThat(events.stream().filter(event -> event.getEventType().getName().equals(VOTE)))
        .isNotEmpty()
        .allSatisfy(
            vote -> assertThat(syncsOf("", "/current")).anyMatch(sync -> within(sync, vote)));
  }

  private Stream<RecordedEvent> syncsOf(String node, String ending) {
    String pattern = Pattern.quote(cluster.dir(node).toString()) + ".*" + ending;
    return syncs.stream().filter(sync -> String.valueOf(sync.getString("path")).matches(pattern));
  }

  private static boolean within(RecordedEvent inner, RecordedEvent outer) {
    return !inner.getStartTime().isBefore(outer.getStartTime())
        && !inner.getEndTime().isAfter(outer.getEndTime());
  }
}
