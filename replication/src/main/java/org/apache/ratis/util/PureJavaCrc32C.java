package org.apache.ratis.util;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import java.util.zip.Checksum;
import org.jspecify.annotations.NullMarked;

/**
 * Stands ahead of Ratis's class of this name, which Ratis gives no way to replace. The sums are the
 * same, from the processor's own instruction. Its tables took a new JVM seconds over each log.
 */
@NullMarked
public class PureJavaCrc32C implements Checksum {
  private final CRC32C sum = new CRC32C();

  public PureJavaCrc32C() {}

  @Override
  public void update(int oneByte) {
    sum.update(oneByte);
  }

  @Override
  public void update(byte[] bytes, int offset, int length) {
    sum.update(bytes, offset, length);
  }

  @Override
  public void update(ByteBuffer bytes) {
    sum.update(bytes);
  }

  @Override
  public long getValue() {
    return sum.getValue();
  }

  @Override
  public void reset() {
    sum.reset();
  }
}
