package dev.forkline.replication;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.replication.wire.Message;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class DamagedDiskTest extends ClusterStory {
  private static final String SNAPSHOT = "snapshots/\\d+/files/entries";

  private void rot(String node, String files, String from, String to) throws IOException {
    int changed = 0;
    for (Path file : cluster.files(node, files)) {
      String text = Files.readString(file, ISO_8859_1);
      if (text.contains(from)) {
        Files.writeString(file, text.replace(from, to), ISO_8859_1);
        changed++;
      }
    }
    assertThat(changed).as("files changed").isPositive();
  }

  private void foundWithSnapshots() throws Exception {
    cluster.snapshotEvery = 10;
    cluster.found("a", "b", "c");
    cluster.commitMany("entry", 45);
    cluster.assertNothingLost("a", "b", "c");
  }

  @Test
  void aLogWithABadEntryIsCutThereAndFetchedAgain() throws Exception {
    cluster.found("a", "b", "c");
    cluster.commitMany("entry", 5);
    cluster.assertNothingLost("a", "b", "c");
    cluster.kill("b");
    rot("b", "log_[^/]*", "entry2", "entryX");
    rot("b", "raft-meta", "term=", "t\\u0=");
    cluster.start("b");
    cluster.assertNothingLost("a", "b", "c");
    assertThat(cluster.files("b", "damaged/log_.*")).isNotEmpty();
  }

  @Test
  void aWriteTornOnEveryReplicaLosesNothingBeforeIt() throws Exception {
    cluster.found("a", "b", "c");
    cluster.assertNothingLost("a", "b", "c");
    cluster.kill("a", "b", "c");
    for (String node : List.of("a", "b", "c")) {
      Path open = cluster.files(node, "log_inprogress_\\d+").getFirst();
      Files.writeString(open, "@half an entry" + "\0".repeat(99), StandardOpenOption.APPEND);
    }
    cluster.start("a", "b", "c");
    cluster.assertNothingLost("a", "b", "c");
  }

  @Test
  void theLogIsPurgedAndAnAbsentFollowerGetsASnapshot() throws Exception {
    foundWithSnapshots();
    cluster.kill("c");
    List<Path> segments = cluster.files("c", "log_[^/]*");
    cluster.commitMany("x".repeat(300), 40);
    cluster.await("a to purge", () -> cluster.files("a", "log_0-\\d+").isEmpty());
    cluster.start("c");
    cluster.assertNothingLost("a", "b", "c");
    assertThat(segments).noneMatch(Files::exists);
    assertThat(cluster.ledger("c").snapshotsRestored).hasValueGreaterThan(1);
  }

  @Test
  void aSnapshotThatTheMachineRejectsIsSetAsideAndFetchedAgain() throws Exception {
    foundWithSnapshots();
    cluster.kill("b");
    rot("b", SNAPSHOT, "ledger", "lodger");
    cluster.start("b");
    cluster.assertNothingLost("a", "b", "c");
    assertThat(cluster.files("b", "damaged/" + SNAPSHOT)).isNotEmpty();
  }

  @Test
  void aLeaderDoesNotPassOnASnapshotThatHasRotted() throws Exception {
    foundWithSnapshots();
    cluster.kill("c");
    cluster.wipe("c");
    cluster.commitMany("x".repeat(300), 20);
    cluster.lead("a");
    cluster.await("the last snapshot", () -> cluster.files("a", "snapshots/[^/]*").size() == 1);
    rot("a", SNAPSHOT, "entry2", "entryX");
    cluster.start("c");
    cluster.awaitReady("c");
    cluster.assertNothingLost("a", "b", "c");
  }

  @Test
  void aGroupWhoseEverySnapshotIsDamagedDoesNotStartAfresh() throws Exception {
    foundWithSnapshots();
    cluster.kill("a", "b", "c");
    for (String node : List.of("a", "b", "c")) {
      rot(node, SNAPSHOT, "ledger", "");
    }
    cluster.start("a", "b", "c");
    cluster.awaitWaiting("a", "a member that holds the group's data");
    cluster.assertStays("no leader", () -> cluster.leaders().isEmpty());
  }

  @Test
  void aCrashHalfwayThroughASnapshotLosesNothing() throws Exception {
    cluster.snapshotEvery = 10;
    cluster.found("a");
    cluster.commitMany("entry", 25);
    var crashed = new AtomicBoolean();
    cluster.ledger("a").duringSnapshot =
        () -> {
          crashed.set(true);
          throw new IOException("the power fails");
        };
    cluster.await(
        "a snapshot",
        () -> !Cluster.succeeds(cluster.append(cluster.ledger("a"), "more")) && crashed.get());
    cluster.restart("a");
    cluster.assertNothingLost("a");
  }

  @Test
  void aCrashHalfwayThroughReceivingASnapshotLosesNothing() throws Exception {
    foundWithSnapshots();
    cluster.kill("c");
    cluster.commitMany("x".repeat(300), 40);
    var unfinished = cluster.wires.drop(call -> call.request() instanceof Message.Install);
    cluster.start("c");
    cluster.await(
        "a piece to arrive", () -> Files.exists(cluster.dir("c").resolve("group-0/incoming")));
    cluster.restart("c");
    cluster.wires.remove(unfinished);
    cluster.assertNothingLost("a", "b", "c");
  }

  @Test
  void replicasThatCannotWriteStopAndComeBackByThemselves() throws Exception {
    cluster.found("a", "b", "c");
    for (String node : List.of("b", "c")) {
      cluster.ledger(node).beforeApply =
          () -> {
            throw new IOException("No space left on device");
          };
    }
    cluster.append(cluster.ledger("a"), "one too many");
    cluster.await(
        "b to stop", () -> String.valueOf(cluster.status("b").waitingFor()).contains("No space"));
    for (String node : List.of("b", "c")) {
      cluster.ledger(node).beforeApply = () -> {};
    }
    cluster.assertNothingLost("a", "b", "c");
  }
}
