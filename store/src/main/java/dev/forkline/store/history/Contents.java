package dev.forkline.store.history;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Where one workflow's records are in the history files. Thread-safe. */
public final class Contents {
  /** Stands for a record that a later one has replaced, and that a reader may yet be after. */
  private static final int REPLACED = -1;

  private record Piece(long value, int number, Extent extent) {}

  /**
   * For each slot an address and a length, which is 0 if it is empty. The collector copies less.
   */
  private long[] slots = new long[32];

  private int used;
  private final List<Piece> pieces = new ArrayList<>();

  public synchronized @Nullable Extent slot(int slot) {
    return slot >= used || slots[2 * slot + 1] == 0
        ? null
        : new Extent(slots[2 * slot], (int) slots[2 * slot + 1]);
  }

  public synchronized void put(int slot, Extent extent) {
    Extent earlier = slot(slot);
    if (earlier != null) {
      putPiece(0, REPLACED, earlier);
    }
    if (2 * slot >= slots.length) {
      slots = Arrays.copyOf(slots, 4 * slot + 2);
    }
    slots[2 * slot] = extent.address();
    slots[2 * slot + 1] = extent.length();
    used = Math.max(used, slot + 1);
  }

  public synchronized @Nullable Extent piece(long value, int number) {
    for (Piece piece : pieces.reversed()) {
      if (piece.value == value && piece.number == number) {
        return piece.extent;
      }
    }
    return null;
  }

  public synchronized void putPiece(long value, int number, Extent extent) {
    pieces.add(new Piece(value, number, extent));
  }

  public synchronized List<Extent> all() {
    var all = new ArrayList<Extent>(used + pieces.size());
    for (int slot = 0; slot < used; slot++) {
      Extent extent = slot(slot);
      if (extent != null) {
        all.add(extent);
      }
    }
    pieces.forEach(piece -> all.add(piece.extent));
    return all;
  }

  public synchronized byte[] encode() {
    int pairs = used + 2 * pieces.size();
    var out = ByteBuffer.allocate(Integer.BYTES + pairs * (Long.BYTES + Integer.BYTES));
    out.putInt(used);
    for (int slot = 0; slot < used; slot++) {
      out.putLong(slots[2 * slot]).putInt((int) slots[2 * slot + 1]);
    }
    for (Piece piece : pieces) {
      out.putLong(piece.value).putInt(piece.number);
      out.putLong(piece.extent.address()).putInt(piece.extent.length());
    }
    return out.array();
  }

  public static Contents decode(byte[] bytes, int from) {
    ByteBuffer in = ByteBuffer.wrap(bytes).position(from);
    var contents = new Contents();
    int slots = in.getInt();
    for (int slot = 0; slot < slots; slot++) {
      contents.put(slot, new Extent(in.getLong(), in.getInt()));
    }
    while (in.hasRemaining()) {
      contents.putPiece(in.getLong(), in.getInt(), new Extent(in.getLong(), in.getInt()));
    }
    return contents;
  }
}
