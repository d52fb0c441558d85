package dev.forkline.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.replication.wire.Message;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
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
  void aVoteIsSyncedInPlaceBeforeItIsGiven() throws Exception {
    cluster.found("a", "b");
    List<Object> named = voteFiles();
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
            vote -> assertThat(syncsOf("", "/raft-meta")).anyMatch(sync -> within(sync, vote)));
    assertThat(voteFiles()).as("the files whose names the start has synced").isEqualTo(named);
    assertThat(syncsOf("", "/raft-meta\\..*")).as("drafts, and Ratis's file of members").isEmpty();
  }

  @Test
  void aTermsSegmentIsMadeAndNamedWhileTheVoteIsOpen() throws Exception {
    cluster.electionMillis = 1_000;
    cluster.found("a", "b");
    cluster.assertNothingLost("a", "b");
    String next = "log_inprogress_" + (cluster.status("a").appliedIndex() + 1);
    var counted = new CompletableFuture<Void>();
    cluster.wires.add(
        (call, delivery) -> {
          Message.Reply reply = delivery.deliver();
          if (call.isRealVote()) {
            counted.join();
          }
          return reply;
        });

    try {
      var _ = cluster.ledger("a").log.transferLeadership("b");
      for (String node : List.of("a", "b")) {
        cluster.await(node + "'s next segment", () -> namedSegment(node).contains(next));
      }
    } finally {
      counted.complete(null);
    }

    cluster.assertNothingLost("a", "b");
  }

  @Test
  void replicasThatAllStopWithAnEmptySegmentLoseNothing() throws Exception {
    cluster.found("a", "b");
    cluster.assertNothingLost("a", "b");
    var lost =
        cluster.wires.add(
            (call, delivery) -> {
              Message.Reply reply = delivery.deliver();
              if (call.isRealVote()) {
                throw new IOException("the vote is lost");
              }
              return reply;
            });
    long term = cluster.status("a").term();
    cluster.latestLeader().ifPresent(leader -> leader.log.resign(leader.term));
    cluster.await("failed elections", () -> cluster.status("a").term() > term + 1);

    cluster.kill("a", "b");
    cluster.wires.remove(lost);
    cluster.start("a", "b");

    cluster.assertNothingLost("a", "b");
    assertThat(cluster.files("a", "damaged/.*")).isEmpty();
  }

  private String namedSegment(String node) throws Exception {
    Object log = cluster.inside(node, "supervisor", "trustFilter", "engine", "log");
    synchronized (log) {
      return String.valueOf(Cluster.partOf(log, "namedSegment"));
    }
  }

  private List<Object> voteFiles() throws IOException {
    var inodes = new ArrayList<Object>();
    for (Path file : cluster.files("", "raft-meta")) {
      inodes.add(Files.getAttribute(file, "fileKey"));
    }
    return inodes;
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
