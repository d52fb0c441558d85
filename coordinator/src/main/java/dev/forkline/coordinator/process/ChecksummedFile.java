package dev.forkline.coordinator.process;

import static java.util.Objects.requireNonNull;

import dev.forkline.core.codec.Codec;
import dev.forkline.replication.disk.Sectors;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Arrays;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** A record in a file with a checksum, which is replaced whole or not at all. */
public final class ChecksummedFile {
  /** The file is not as it was written. */
  public static final class DamagedException extends IOException {
    private static final long serialVersionUID = 1;

    DamagedException(Path file) {
      super(file + " is damaged");
    }
  }

  private ChecksummedFile() {}

  public static void write(Path file, Object value) throws IOException {
    byte[] content = Codec.encode(value);
    Path draft = file.resolveSibling(file.getFileName() + ".new");
    try (OutputStream out = Files.newOutputStream(draft)) {
      out.write(ByteBuffer.allocate(Integer.BYTES).putInt(checksum(content)).array());
      out.write(content);
    }
    sync(draft);
    Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
    sync(requireNonNull(file.toAbsolutePath().getParent()));
  }

  /** Null if there is no such file. */
  public static <T> @Nullable T read(Path file, Class<T> type) throws IOException {
    if (!Files.exists(file)) {
      return null;
    }
    byte[] bytes = Sectors.readable(file);
    if (bytes.length <= Integer.BYTES) {
      throw new DamagedException(file);
    }
    byte[] content = Arrays.copyOfRange(bytes, Integer.BYTES, bytes.length);
    if (ByteBuffer.wrap(bytes).getInt() != checksum(content)) {
      throw new DamagedException(file);
    }
    return Codec.decode(content, type);
  }

  /** Forces a file, or a directory's list of names, to the disk. */
  public static void sync(Path path) throws IOException {
    try (var channel = FileChannel.open(path)) {
      channel.force(true);
    }
  }

  private static int checksum(byte[] content) {
    var crc = new CRC32C();
    crc.update(content);
    return (int) crc.getValue();
  }
}
