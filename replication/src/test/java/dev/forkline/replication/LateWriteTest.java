package dev.forkline.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.replication.wire.Message;
import org.junit.jupiter.api.Test;

/** Once a replica has stopped, its files may be opened again, set aside or deleted. */
class LateWriteTest extends ClusterStory {
  @Test
  void aStopWaitsForAVoteThatIsBeingWritten() throws Exception {
    cluster.found("a");
    Object voteLock = cluster.inside("a", "supervisor", "trustFilter", "engine", "division");
    Thread stopping = Thread.ofPlatform().unstarted(() -> cluster.kill("a"));

    synchronized (voteLock) {
      stopping.start();
      cluster.assertStays("it is still stopping", stopping::isAlive);
    }

    stopping.join();
  }

  @Test
  void aPieceOfASnapshotThatCrossesTheStopIsNotWritten() throws Exception {
    cluster.found("a");
    Object gate = cluster.inside("a", "supervisor", "trustFilter");
    var onChunk = gate.getClass().getDeclaredMethod("onChunk", Message.Chunk.class);
    onChunk.setAccessible(true);
    cluster.kill("a");

    Object reply = onChunk.invoke(gate, new Message.Chunk(1, "late", 0, new byte[1]));

    assertThat(reply).isEqualTo(new Message.Busy());
    assertThat(cluster.files("a", "late")).isEmpty();
  }
}
