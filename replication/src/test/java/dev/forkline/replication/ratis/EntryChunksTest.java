package dev.forkline.replication.ratis;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.junit.jupiter.api.Test;

class EntryChunksTest {
  private final EntryChunks parts = new EntryChunks();

  @Test
  void anEntryThatADeposedLeaderLeftHalfLoggedIsNeverApplied() throws IOException {
    assertThat(parts.add(split(1, new byte[EntryChunks.PART_BYTES + 1]).getFirst())).isNull();
    assertThat(parts.add(split(2, new byte[] {7}).getFirst()))
        .isEqualTo(ByteBuffer.wrap(new byte[] {7}));
  }

  @Test
  void anEntryOfOnePartIsAppliedWithoutACopy() throws IOException {
    byte[] entry = new byte[1000];

    assertThat(parts.add(split(1, entry).getFirst())).extracting(ByteBuffer::array).isSameAs(entry);
  }

  @Test
  void anEntryWhoseMiddleWasRefusedIsNeverApplied() throws IOException {
    var records = split(1, new byte[3 * EntryChunks.PART_BYTES]);
    assertThat(parts.add(records.getFirst())).isNull();
    assertThat(parts.add(records.getLast())).isNull();
  }

  private static List<ByteString> split(long term, byte[] entry) {
    return EntryChunks.split(term, entry, EntryChunks.PART_BYTES);
  }
}
