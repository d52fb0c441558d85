package dev.forkline.store.history;

import dev.forkline.store.failure.CorruptStoreException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/** Reads a whole file of records in order, and checks each. */
final class RecordScan {
  private static final int CHUNK_BYTES = 256 << 10;

  interface Reader {
    /** {@code record} has its header, and is only lent. */
    void take(int offsetInFile, ByteBuffer record) throws IOException;
  }

  private final Path file;
  private final FileChannel in;
  private ByteBuffer chunk = ByteBuffer.allocate(CHUNK_BYTES).flip();

  private RecordScan(Path file, FileChannel in) {
    this.file = file;
    this.in = in;
  }

  static void of(Path file, Reader reader) throws IOException {
    scan(file, null, reader);
  }

  /** Passes over damage, and goes on at the next record that is sound and in its place. */
  static void ofSound(Path file, IntToLongFunction addressAt, Reader reader) throws IOException {
    scan(file, addressAt, reader);
  }

  private static void scan(Path file, @Nullable IntToLongFunction addressAt, Reader reader)
      throws IOException {
    try (FileChannel in = FileChannel.open(file)) {
      var scan = new RecordScan(file, in);
      long size = in.size();
      int offset = 0;
      while (size - offset >= RecordHeader.BYTES) {
        scan.fill(RecordHeader.BYTES);
        boolean inPlace =
            addressAt == null
                || RecordHeader.isAt(
                    addressAt.applyAsLong(offset), scan.chunk, scan.chunk.position());
        ByteBuffer record = inPlace ? scan.peek(size - offset) : null;
        scan.require(record != null || addressAt != null);
        int passed = record == null ? 1 : record.capacity();
        if (record != null) {
          reader.take(offset, record);
        }
        scan.chunk.position(scan.chunk.position() + passed);
        offset += passed;
      }
      scan.require(offset == size || addressAt != null);
    }
  }

  /** Null unless a sound record follows. */
  private @Nullable ByteBuffer peek(long bytesLeft) throws IOException {
    int length = RecordHeader.lengthAt(chunk, chunk.position());
    if (length < RecordHeader.BYTES || length > bytesLeft) {
      return null;
    }
    fill(length);
    int at = chunk.position();
    return RecordHeader.isSound(chunk, at, length) ? chunk.slice(at, length) : null;
  }

  private void fill(int bytes) throws IOException {
    if (chunk.remaining() < bytes) {
      chunk = bytes <= chunk.capacity() ? chunk.compact() : ByteBuffer.allocate(bytes).put(chunk);
      while (chunk.position() < bytes) {
        require(in.read(chunk) > 0);
      }
      chunk.flip();
    }
  }

  private void require(boolean sound) throws CorruptStoreException {
    if (!sound) {
      throw new CorruptStoreException(file + " fails its checksums", null);
    }
  }
}
