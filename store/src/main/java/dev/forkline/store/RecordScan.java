package dev.forkline.store;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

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
    try (FileChannel in = FileChannel.open(file)) {
      var scan = new RecordScan(file, in);
      long size = in.size();
      for (int offset = 0; offset < size; ) {
        ByteBuffer record = scan.next(size - offset);
        reader.take(offset, record);
        offset += record.capacity();
      }
    }
  }

  private ByteBuffer next(long bytesLeft) throws IOException {
    fill(RecordHeader.BYTES);
    int length = RecordHeader.lengthAt(chunk, chunk.position());
    require(length >= RecordHeader.BYTES && length <= bytesLeft);
    fill(length);
    int at = chunk.position();
    require(RecordHeader.isSound(chunk, at, length));
    return chunk.position(at + length).slice(at, length);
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
