package dev.forkline.store.history;

import dev.forkline.core.codec.Slice;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/**
 * What precedes each record of a history file: a checksum of all that follows it, the length of the
 * whole, and the low half of its address.
 */
final class RecordHeader {
  static final int BYTES = 3 * Integer.BYTES;

  private RecordHeader() {}

  /** Adds the header and the record. */
  static void put(ByteBuffer to, long address, Slice record) {
    int at = to.position();
    to.putInt(0).putInt(BYTES + record.length()).putInt((int) address);
    to.put(record.array(), record.offset(), record.length());
    to.putInt(at, checksum(to, at, BYTES + record.length()));
  }

  /** Takes a lost record's place. It passes a file's check, and fails every read of that record. */
  static ByteBuffer standInFor(Extent lost) {
    var record = ByteBuffer.allocate(lost.length());
    put(record, ~lost.address(), Slice.of(new byte[lost.length() - BYTES]));
    return record;
  }

  static int lengthAt(ByteBuffer bytes, int at) {
    return bytes.getInt(at + Integer.BYTES);
  }

  static boolean isSound(ByteBuffer bytes, int at, int length) {
    return bytes.getInt(at) == checksum(bytes, at, length);
  }

  /** A sound record can still be another one, if the disk has put a block in the wrong place. */
  static boolean isOf(Extent extent, ByteBuffer bytes) {
    return isSound(bytes, 0, extent.length()) && isAt(extent.address(), bytes, 0);
  }

  static boolean isAt(long address, ByteBuffer bytes, int at) {
    return bytes.getInt(at + 2 * Integer.BYTES) == (int) address || isStandIn(address, bytes, at);
  }

  static boolean isStandIn(long address, ByteBuffer bytes, int at) {
    return bytes.getInt(at + 2 * Integer.BYTES) == (int) ~address;
  }

  private static int checksum(ByteBuffer bytes, int at, int length) {
    var crc = new CRC32C();
    crc.update(bytes.array(), bytes.arrayOffset() + at + Integer.BYTES, length - Integer.BYTES);
    return (int) crc.getValue();
  }
}
