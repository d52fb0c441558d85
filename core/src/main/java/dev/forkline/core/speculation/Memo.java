package dev.forkline.core.speculation;

import java.util.Arrays;

/**
 * Small integers by key, each in one long. Only 40 bits of a key are kept. Should two keys ever be
 * taken for one, a plan would be worse, and no more.
 */
final class Memo {
  private static final int KEY_BITS = 40;
  private static final int VALUE_BITS = Long.SIZE - KEY_BITS;
  private static final long VALUE = (1L << VALUE_BITS) - 1;

  /** Set in each entry, so that 0 is a free place. */
  private static final long TAKEN = Long.MIN_VALUE;

  private long[] entries = new long[64];
  private int size;

  /** The key for one more number, after those that gave {@code key}. Begin with 0. */
  static long extend(long key, int number) {
    long bits = (key + number + 0x632BE59BD9B4E019L) * 0x9E3779B97F4A7C15L;
    return (bits ^ (bits >>> 29)) * 0xBF58476D1CE4E5B9L;
  }

  int get(long key, int otherwise) {
    long entry = entries[placeOf(key)];
    return entry == 0 ? otherwise : (int) ((entry << KEY_BITS) >> KEY_BITS);
  }

  void put(long key, int value) {
    entries[placeOf(key)] = TAKEN | (key & ~VALUE) | (value & VALUE);
    if (++size > entries.length * 3 / 4) {
      long[] old = entries;
      entries = new long[2 * old.length];
      for (long entry : old) {
        if (entry != 0) {
          entries[placeOf(entry)] = entry;
        }
      }
    }
  }

  void clear() {
    Arrays.fill(entries, 0);
    size = 0;
  }

  private int placeOf(long key) {
    long kept = (key | TAKEN) >>> VALUE_BITS;
    int place = (int) kept & (entries.length - 1);
    while (entries[place] != 0 && entries[place] >>> VALUE_BITS != kept) {
      place = (place + 1) & (entries.length - 1);
    }
    return place;
  }
}
