package dev.forkline.replication.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.storage.RaftStorageMetadata;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class VoteFileTest {
  private final Path file;

  VoteFileTest(@TempDir Path dir) {
    file = dir.resolve("raft-meta");
  }

  @Test
  void aVoteThatRatisWroteIsKept() throws IOException {
    Files.writeString(file, "#\n#Sun Jan 10 08:00:00 UTC 2027\nterm=7\nvotedFor=c-1.eu\n");

    assertThat(opened(6).getMetadata()).isEqualTo(vote(7, "c-1.eu"));
    assertThat(file).hasSize(512);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 63, 600})
  void theLastVoteIsFoundAgainWhateverTheLengthsOfTheNames(int length) throws IOException {
    VoteFile votes = opened(0);
    votes.persist(vote(9, "x".repeat(600 - length)));
    votes.persist(vote(10, "y".repeat(length)));

    assertThat(opened(0).getMetadata()).isEqualTo(vote(10, "y".repeat(length)));
  }

  @Test
  void aGarbledSectorLeavesNoVoteInTheLogsLastTerm() throws IOException {
    Files.write(file, new byte[512]);

    assertThat(opened(4).getMetadata()).isEqualTo(vote(4, ""));
  }

  @Test
  void aVoteThatCouldNotBeWrittenDoesNotCountAndIsWrittenWhenItIsRepeated() throws IOException {
    VoteFile votes = opened(1);
    Files.delete(file);
    Files.createDirectory(file);

    assertThatIOException().isThrownBy(() -> votes.persist(vote(2, "a")));
    assertThat(votes.getMetadata().getTerm()).isEqualTo(1);

    Files.delete(file);
    votes.persist(vote(2, "a"));
    assertThat(opened(1).getMetadata()).isEqualTo(vote(2, "a"));
  }

  private VoteFile opened(long lastTerm) throws IOException {
    var votes = new VoteFile(file);
    votes.repair(lastTerm);
    return votes;
  }

  private static RaftStorageMetadata vote(long term, String candidate) {
    return RaftStorageMetadata.valueOf(term, RaftPeerId.valueOf(candidate));
  }
}
