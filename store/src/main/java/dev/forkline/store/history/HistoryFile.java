package dev.forkline.store.history;

import dev.forkline.store.expiry.HistoryCompaction;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.BitSet;

/**
 * Which records one history file holds, and where. They lie in runs of adjacent addresses: one,
 * until a {@link HistoryCompaction} leaves gaps. Thread-safe.
 */
public final class HistoryFile {
  static final int ABSENT = -1;

  private static final String PREFIX = "history-";

  /** No two records start within the same so many bytes. */
  private static final int BYTES_PER_BIT = RecordHeader.BYTES;

  final long number;
  private final long[] runAddresses;
  private final int[] runOffsets;
  private int size;
  private BitSet released = new BitSet();
  private int releasedBytes;

  HistoryFile(long number, long[] runAddresses, int[] runOffsets, int size) {
    this.number = number;
    this.runAddresses = runAddresses;
    this.runOffsets = runOffsets;
    this.size = size;
  }

  /** By its ending, a snapshot knows a file that is large, and checks itself when it is read. */
  static Path in(Path directory, long number) {
    return directory.resolve(PREFIX + number + ".blob");
  }

  public static boolean isOne(Path file) {
    return String.valueOf(file.getFileName()).startsWith(PREFIX);
  }

  /** As it is now, whatever is released later. */
  synchronized HistoryFile frozen() {
    var same = new HistoryFile(number, runAddresses, runOffsets, size);
    same.released.or(released);
    same.releasedBytes = releasedBytes;
    return same;
  }

  public long firstAddress() {
    return runAddresses[0];
  }

  public synchronized int size() {
    return size;
  }

  public synchronized int releasedBytes() {
    return releasedBytes;
  }

  public synchronized int keptBytes() {
    return size - releasedBytes;
  }

  synchronized void grow(int bytes) {
    size += bytes;
  }

  /** {@link #ABSENT} for a record that is not written yet, or has been released. */
  synchronized int offsetOf(Extent extent) {
    int run = floor(Arrays.binarySearch(runAddresses, extent.address()));
    long offset = runOffsets[run] + extent.address() - runAddresses[run];
    int end = run + 1 < runOffsets.length ? runOffsets[run + 1] : size;
    return offset < end && !isReleased((int) offset) ? (int) offset : ABSENT;
  }

  long addressAt(int offset) {
    int run = floor(Arrays.binarySearch(runOffsets, offset));
    return runAddresses[run] + offset - runOffsets[run];
  }

  private static int floor(int searched) {
    return searched >= 0 ? searched : -searched - 2;
  }

  synchronized boolean isReleased(int offset) {
    return released.get(offset / BYTES_PER_BIT);
  }

  synchronized void release(Extent extent) {
    int offset = offsetOf(extent);
    if (offset != ABSENT) {
      released.set(offset / BYTES_PER_BIT);
      releasedBytes += extent.length();
    }
  }

  /**
   * Adds a record to a set for {@link #keepOnly}. Returns false if it is there, or not kept here.
   */
  public boolean mark(Extent extent, BitSet records) {
    int offset = offsetOf(extent);
    if (offset == ABSENT || records.get(offset / BYTES_PER_BIT)) {
      return false;
    }
    records.set(offset / BYTES_PER_BIT);
    return true;
  }

  /**
   * Releases all others. Returns false, and does nothing, unless it still keeps {@code keptBefore}.
   */
  public synchronized boolean keepOnly(BitSet records, int bytes, int keptBefore) {
    if (keptBytes() != keptBefore) {
      return false;
    }
    if (bytes < keptBefore) {
      released.set(0, size / BYTES_PER_BIT + 1);
      released.andNot(records);
      releasedBytes = size - bytes;
    }
    return true;
  }

  synchronized void describe(DataOutput out) throws IOException {
    out.writeInt(runOffsets.length);
    for (int run = 0; run < runOffsets.length; run++) {
      out.writeLong(runAddresses[run]);
      out.writeInt(runOffsets[run]);
    }
    out.writeLong(number);
    out.writeInt(size);
    out.writeInt(releasedBytes);
    byte[] bits = released.toByteArray();
    out.writeInt(bits.length);
    out.write(bits);
  }

  static HistoryFile describedBy(DataInput in) throws IOException {
    long[] addresses = new long[in.readInt()];
    int[] offsets = new int[addresses.length];
    for (int run = 0; run < offsets.length; run++) {
      addresses[run] = in.readLong();
      offsets[run] = in.readInt();
    }
    var file = new HistoryFile(in.readLong(), addresses, offsets, in.readInt());
    file.releasedBytes = in.readInt();
    byte[] bits = new byte[in.readInt()];
    in.readFully(bits);
    file.released = BitSet.valueOf(bits);
    return file;
  }
}
