package dev.forkline.store.rocks;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import dev.forkline.store.failure.CorruptStoreException;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.CRC32C;
import org.rocksdb.CompressionType;

/**
 * Checks a blob file against the checksums that RocksDB put in it, which RocksDB itself does only
 * for a value that is read. The layout is that of its {@code blob_log_format.h}.
 */
public final class BlobFile {
  private static final int MAGIC = 2_395_959;
  private static final int HEADER_BYTES = 30;
  private static final int RECORD_HEADER_BYTES = 32;
  private static final int FOOTER_BYTES = 32;
  private static final int CRC_MASK = 0xa282ead8;

  private final Path file;
  private final InputStream in;
  private final byte[] chunk = new byte[64 << 10];

  private BlobFile(Path file, InputStream in) {
    this.file = file;
    this.in = in;
  }

  public static void verify(Path file) throws IOException {
    try (var in = new BufferedInputStream(Files.newInputStream(file), 64 << 10)) {
      var blobs = new BlobFile(file, in);
      blobs.checkHeader();
      for (long left = Files.size(file) - HEADER_BYTES - FOOTER_BYTES; left > 0; ) {
        left -= blobs.checkRecord();
      }
      ByteBuffer footer = blobs.next(FOOTER_BYTES);
      blobs.require(footer.getInt(0) == MAGIC && isSealed(footer, FOOTER_BYTES - Integer.BYTES));
    }
  }

  /** It has no checksum: a version, a family, the compression, and no times of expiry. */
  private void checkHeader() throws IOException {
    ByteBuffer header = next(HEADER_BYTES);
    require(header.getInt() == MAGIC && header.getInt() == 1);
    int family = header.getInt();
    require(family > 0 && family < Family.values().length);
    require(header.get() == 0 && header.get() == CompressionType.LZ4_COMPRESSION.getValue());
    require(header.equals(ByteBuffer.allocate(header.remaining())));
  }

  /** Returns its size. */
  private long checkRecord() throws IOException {
    ByteBuffer header = next(RECORD_HEADER_BYTES);
    require(isSealed(header, 3 * Long.BYTES));
    long bytes = header.getLong(0) + header.getLong(Long.BYTES);
    var crc = new CRC32C();
    for (long left = bytes; left > 0; ) {
      int read = in.readNBytes(chunk, 0, (int) Math.min(left, chunk.length));
      require(read > 0);
      crc.update(chunk, 0, read);
      left -= read;
    }
    require(masked(crc) == header.getInt(RECORD_HEADER_BYTES - Integer.BYTES));
    return RECORD_HEADER_BYTES + bytes;
  }

  private ByteBuffer next(int bytes) throws IOException {
    byte[] read = in.readNBytes(bytes);
    require(read.length == bytes);
    return ByteBuffer.wrap(read).order(LITTLE_ENDIAN);
  }

  /** Whether so many bytes are followed by their checksum. */
  private static boolean isSealed(ByteBuffer bytes, int length) {
    var crc = new CRC32C();
    crc.update(bytes.slice(0, length));
    return masked(crc) == bytes.getInt(length);
  }

  private static int masked(CRC32C crc) {
    return Integer.rotateRight((int) crc.getValue(), 15) + CRC_MASK;
  }

  private void require(boolean sound) throws CorruptStoreException {
    if (!sound) {
      throw new CorruptStoreException(file + " fails its checksums", null);
    }
  }
}
