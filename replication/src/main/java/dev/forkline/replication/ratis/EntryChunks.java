package dev.forkline.replication.ratis;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteOutput;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;
import org.jspecify.annotations.Nullable;

/**
 * Cuts an entry into records of Ratis's log, and joins them again. Ratis keeps a direct buffer for
 * each group that must fit its largest record, and sends no heartbeat while a record is on the
 * wire.
 *
 * <p>A record is a format byte, the term it is meant for, its number, the number of parts, and
 * data.
 */
final class EntryChunks {
  static final int PART_BYTES = 512 << 10;
  private static final byte FORMAT = 1;
  private static final int HEADER_BYTES = 1 + Long.BYTES + 2;

  private final List<ByteString> collected = new ArrayList<>();

  /**
   * The last records stay in the log's open segment, perhaps for good. Those of a larger entry are
   * copies, or they would keep all of it on the heap.
   */
  static List<ByteString> split(long term, byte[] entry, long segmentBytes) {
    int count = Math.max(1, Math.ceilDiv(entry.length, PART_BYTES));
    var parts = new ArrayList<ByteString>(count);
    for (int part = 0; part < count; part++) {
      int length = Math.min(PART_BYTES, entry.length - part * PART_BYTES);
      var header = ByteBuffer.allocate(HEADER_BYTES);
      header.put(FORMAT).putLong(term).put((byte) part).put((byte) count);
      int from = part * PART_BYTES;
      boolean isCopy =
          entry.length > Math.max(segmentBytes, PART_BYTES)
              && (part == count - 1 || entry.length - from <= segmentBytes);
      ByteString data =
          isCopy
              ? ByteString.copyFrom(entry, from, length)
              : UnsafeByteOperations.unsafeWrap(entry, from, length);
      parts.add(UnsafeByteOperations.unsafeWrap(header.array()).concat(data));
    }
    return parts;
  }

  /** A record that every release skips, since no entry has a part with its number. */
  static ByteString filler(long term) {
    var record = ByteBuffer.allocate(HEADER_BYTES);
    record.put(FORMAT).putLong(term).put((byte) -1).put((byte) 1);
    return UnsafeByteOperations.unsafeWrap(record.array());
  }

  static long term(ByteString record) {
    return record.substring(1, 1 + Long.BYTES).asReadOnlyByteBuffer().getLong();
  }

  /** Returns the entry that this record completes. One with a part missing is never applied. */
  @Nullable ByteBuffer add(ByteString record) throws IOException {
    if (record.byteAt(0) != FORMAT) {
      throw new IllegalStateException("the log has a newer format: run a newer Forkline");
    }
    int part = Byte.toUnsignedInt(record.byteAt(HEADER_BYTES - 2));
    if (part != collected.size()) {
      collected.clear();
    }
    if (part == collected.size()) {
      collected.add(record.substring(HEADER_BYTES));
    }
    if (collected.size() < Byte.toUnsignedInt(record.byteAt(HEADER_BYTES - 1))) {
      return null;
    }
    ByteString entry = ByteString.copyFrom(collected);
    collected.clear();
    var last = new LastRun();
    UnsafeByteOperations.unsafeWriteTo(entry, last);
    return last.run.hasArray() && last.run.remaining() == entry.size()
        ? last.run.slice()
        : ByteBuffer.wrap(entry.toByteArray());
  }

  /** The only way to the array behind a {@link ByteString}. */
  private static final class LastRun extends ByteOutput {
    ByteBuffer run = ByteBuffer.allocate(0);

    @Override
    public void writeLazy(byte[] bytes, int offset, int length) {
      run = ByteBuffer.wrap(bytes, offset, length);
    }

    @Override
    public void writeLazy(ByteBuffer bytes) {
      run = bytes;
    }

    @Override
    public void write(byte lent) {}

    @Override
    public void write(byte[] lent, int offset, int length) {}

    @Override
    public void write(ByteBuffer lent) {}
  }
}
