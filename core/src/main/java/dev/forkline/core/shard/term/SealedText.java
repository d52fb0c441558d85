package dev.forkline.core.shard.term;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import dev.forkline.core.port.SealKey;
import java.nio.ByteBuffer;

/**
 * What one seal is over. It is gathered first, since a hasher takes short parts a byte at a time.
 */
final class SealedText {
  private static final int USUAL_BYTES = 256;

  private final SealKey key;
  private ByteBuffer head = ByteBuffer.allocate(USUAL_BYTES);

  SealedText(SealKey key) {
    this.key = key;
  }

  SealedText add(long number) {
    reserve(Long.BYTES).putLong(number);
    return this;
  }

  /** With its length, so that no two lists of texts run together alike. */
  SealedText add(String text) {
    byte[] bytes = text.getBytes(UTF_8);
    reserve(Integer.BYTES + bytes.length).putInt(bytes.length).put(bytes);
    return this;
  }

  long seal(byte... tail) {
    return Hashing.sipHash24(key.high(), key.low())
        .newHasher()
        .putBytes(head.flip())
        .putBytes(tail)
        .hash()
        .asLong();
  }

  private ByteBuffer reserve(int bytes) {
    if (bytes > head.remaining()) {
      head = ByteBuffer.allocate(2 * head.capacity() + bytes).put(head.flip());
    }
    return head;
  }
}
