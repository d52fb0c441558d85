package dev.forkline.store.rocks;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.forkline.core.state.KeyId;
import dev.forkline.core.state.WorkflowKey;
import java.util.Arrays;

/** A key, or the start of one. Keys sort as their parts do; no name holds a zero byte. */
public record Key(Family family, byte[] bytes) {
  public Key(Family family, char kind) {
    this(family, new byte[] {(byte) kind});
  }

  public Key and(long number) {
    byte[] longer = Arrays.copyOf(bytes, bytes.length + Long.BYTES);
    for (int i = 0; i < Long.BYTES; i++) {
      longer[longer.length - 1 - i] = (byte) (number >>> (Byte.SIZE * i));
    }
    return new Key(family, longer);
  }

  public Key and(String name) {
    byte[] text = name.getBytes(UTF_8);
    byte[] longer = Arrays.copyOf(bytes, bytes.length + text.length + 1);
    System.arraycopy(text, 0, longer, bytes.length, text.length);
    return new Key(family, longer);
  }

  /** Continues it with what continued another key. */
  public Key and(byte[] tail) {
    byte[] longer = Arrays.copyOf(bytes, bytes.length + tail.length);
    System.arraycopy(tail, 0, longer, bytes.length, tail.length);
    return new Key(family, longer);
  }

  public Key and(WorkflowKey workflow) {
    return and(workflow.namespace()).and(workflow.id());
  }

  public Key and(KeyId id) {
    return and(id.namespace()).and(id.tool()).and(id.digest());
  }

  /** Sorts after every key that continues this one with a name or a number that is not negative. */
  public Key end() {
    byte[] longer = Arrays.copyOf(bytes, bytes.length + 1);
    longer[bytes.length] = (byte) 0xff;
    return new Key(family, longer);
  }
}
