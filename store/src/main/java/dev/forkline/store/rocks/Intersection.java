package dev.forkline.store.rocks;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;

/**
 * Walks the tails that several lists of keys have in common, as of one moment or later. Each list
 * jumps to where the furthest one is, so the work follows the shortest, whichever that is.
 */
public final class Intersection implements AutoCloseable {
  /** A seek costs about as much as so many steps. */
  private static final int STEPS_BEFORE_SEEK = 4;

  private final List<Walk> walks = new ArrayList<>();

  /** Of the keys that continue each of {@code heads}, with a tail before {@code end}. */
  public Intersection(Database database, List<Key> heads, byte[] end) {
    heads.forEach(head -> walks.add(new Walk(database, head, end)));
  }

  /** The first common tail that is not before this one, which never moves back. */
  public byte @Nullable [] from(byte[] first) throws RocksDBException {
    byte[] furthest = first;
    for (int turn = 0, agreed = 0; agreed < walks.size(); turn = (turn + 1) % walks.size()) {
      byte[] found = walks.get(turn).reach(furthest);
      if (found == null) {
        return null;
      }
      agreed = Arrays.equals(found, furthest) ? agreed + 1 : 1;
      furthest = found;
    }
    return furthest;
  }

  @Override
  public void close() {
    walks.forEach(Walk::close);
  }

  private static final class Walk {
    private final Key head;
    private final Slice bound;
    private final ReadOptions options;
    private final RocksIterator keys;
    private byte @Nullable [] tail;

    Walk(Database database, Key head, byte[] end) {
      this.head = head;
      bound = new Slice(head.and(end).bytes());
      options = new ReadOptions().setIterateUpperBound(bound);
      keys = database.iterator(head.family(), options);
    }

    byte @Nullable [] reach(byte[] goal) throws RocksDBException {
      for (int steps = 0; tail == null || Arrays.compareUnsigned(tail, goal) < 0; steps++) {
        if (tail != null && steps < STEPS_BEFORE_SEEK) {
          keys.next();
        } else {
          keys.seek(head.and(goal).bytes());
        }
        if (!keys.isValid()) {
          keys.status(); // Without this, a damaged block looks like the end of the list.
          return null;
        }
        byte[] key = keys.key();
        tail = Arrays.copyOfRange(key, head.bytes().length, key.length);
      }
      return tail;
    }

    void close() {
      keys.close();
      options.close();
      bound.close();
    }
  }
}
