package dev.forkline.replication.disk;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.replication.Member;
import dev.forkline.replication.recovery.Position;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLogOutputStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** What a start makes of a log on a disk that reports errors. */
@Execution(ExecutionMode.CONCURRENT)
class BadLogDiskTest {
  @TempDir Path root;
  private GroupDir group;
  private Path closed;
  private Path open;

  @BeforeEach
  void writeALog() throws IOException {
    group = new GroupDir(root, 0);
    group.found(List.of(new Member("a", "host:1"), new Member("b", "host:2")), null);
    Path dir = Files.createDirectories(group.logRoot().resolve(group.uuid() + "/current"));
    closed = write(dir.resolve("log_0-4"), 0, 4);
    open = write(dir.resolve("log_inprogress_5"), 5, 9);
  }

  private static Path write(Path file, int first, int last) throws IOException {
    var buffer = ByteBuffer.allocateDirect(1_024);
    try (var out = new SegmentedRaftLogOutputStream(file.toFile(), false, 4_096, 4_096, buffer)) {
      for (int index = first; index <= last; index++) {
        out.write(LogEntryProto.newBuilder().setTerm(1).setIndex(index).build());
      }
    }
    return file;
  }

  /** A directory opens as a file does, and then fails each read. Returns the file's own bytes. */
  private Path spoil(Path file) throws IOException {
    Path sound = root.resolve("sound");
    if (Files.exists(file)) {
      Files.move(file, sound);
    }
    Files.createSymbolicLink(file, Files.createTempDirectory(root, "sector"));
    return sound;
  }

  /** After a failed sync the bytes read well from memory, and another sync writes nothing. */
  @Test
  void theOpenSegmentIsWrittenAndSyncedAnew() throws Exception {
    byte[] entries = Files.readAllBytes(open);
    Path before = Files.createLink(root.resolve("before"), open);
    Path events = root.resolve("syncs.jfr");

    try (var recording = new Recording()) {
      recording.enable("jdk.FileForce").withThreshold(Duration.ZERO).withoutStackTrace();
      recording.start();
      assertThat(group.open().tip().last()).isEqualTo(new Position(1, 9));
      recording.dump(events);
    }

    assertThat(Files.isSameFile(open, before)).as("it is still the same file").isFalse();
    assertThat(open).hasBinaryContent(entries);
    assertThat(RecordingFile.readAllEvents(events))
        .filteredOn(event -> event.hasField("path"))
        .extracting(sync -> sync.getString("path"))
        .contains(open.resolveSibling("segment.new").toString());
  }

  @Test
  void aReadThatFailsForAMomentCutsNothing() throws Exception {
    Path sound = spoil(closed);
    var mending = new FutureTask<>(() -> Files.move(sound, closed, ATOMIC_MOVE));
    CompletableFuture.delayedExecutor(200, MILLISECONDS).execute(mending);

    try {
      assertThat(group.open().tip().last()).isEqualTo(new Position(1, 9));
    } finally {
      mending.get();
    }
    assertThat(root.resolve("group-0/damaged")).doesNotExist();
  }

  @Test
  void aSegmentThatStaysUnreadableIsDoneWithout() throws Exception {
    spoil(open);

    assertThat(group.open().tip().last()).isEqualTo(new Position(1, 4));
    assertThat(root.resolve("group-0/damaged/log_inprogress_5")).isSymbolicLink();
  }

  @Test
  void aVoteThatStaysUnreadableIsReplaced() throws Exception {
    Path vote = open.resolveSibling("raft-meta");
    spoil(vote);

    group.open();

    assertThat(vote).content().matches("# *\nterm=1\nvotedFor=\n");
  }

  @Test
  void membersThatStayUnreadableAreLearnedAgain() throws Exception {
    spoil(root.resolve("group-0/members"));

    assertThat(group.open().firstRoster().known()).isFalse();
  }

  @Test
  void aFlippedFormatNumberIsDamageLikeAnyOther() throws Exception {
    Path members = root.resolve("group-0/members");
    Files.writeString(members, Files.readString(members).replace("\"format\":1", "\"format\":5"));

    assertThat(group.open().firstRoster().known()).isFalse();
  }

  /** If a majority lost the same entries, the group then waits, and does not go on without them. */
  @Test
  void whereALogEndedIsNotedIfDamageCutsOffLaterSegments() throws Exception {
    Files.write(closed, Arrays.copyOf(Files.readAllBytes(closed), 20));

    assertThat(group.open().tip().last().index()).isLessThan(4);

    assertThat(group.held()).isEqualTo(new Position(1, 9));
  }

  @Test
  void aTornWriteIsNotNotedSinceEveryReplicaMayHaveOne() throws Exception {
    Files.write(open, Arrays.copyOf(Files.readAllBytes(open), 20));

    group.open();

    assertThat(group.held()).isEqualTo(Position.EMPTY);
  }

  @Test
  void aSegmentThatWasCutWithoutASyncEndsWhereItsNameSays() throws Exception {
    write(closed, 0, 7);

    assertThat(group.open().tip().last()).isEqualTo(new Position(1, 9));
  }
}
