package dev.forkline.store.tables;

import dev.forkline.core.state.Act;
import dev.forkline.store.listing.ActQuery;
import dev.forkline.store.rocks.Database;
import dev.forkline.store.rocks.Database.Change;
import dev.forkline.store.rocks.Family;
import dev.forkline.store.rocks.Key;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.rocksdb.RocksDBException;

/**
 * A shard's part of the audit trail. Each act is in three lists, all newest first: the shard's,
 * that of its kind in its namespace, and its sender's. No expiry touches them.
 */
public final class ActTable {
  /** So a flood of cancels pushes out no approval, and nothing of another namespace. */
  public static final int KEPT_OF_A_KIND = 2_500;

  public static final int KEPT_IN_ALL = 50_000;

  private static final Key ALL = new Key(Family.INDEX, 'a');
  private static final Key COUNT_OF_ALL = new Key(Family.OPEN, 'q');

  private record KindIn(String namespace, Act.Kind kind) {
    static KindIn of(Act act) {
      return new KindIn(act.target().namespace(), act.kind());
    }

    Key list() {
      return new Key(Family.INDEX, 'b').and(namespace).and(kind.name());
    }

    Key count() {
      return COUNT_OF_ALL.and(namespace).and(kind.name());
    }
  }

  private final Database database;

  public ActTable(Database database) {
    this.database = database;
  }

  /** Call it once for a change, and {@link #trim} once that is committed. */
  public void add(Change change, List<Act> acts) throws RocksDBException {
    for (Act act : acts) {
      for (Key row : rows(act)) {
        change.put(row, act);
      }
    }
    recount(change, acts, 1);
  }

  /** Drops the oldest acts of the lists that these have made too long. */
  public void trim(List<Act> added) throws RocksDBException {
    for (KindIn kind : added.stream().map(KindIn::of).distinct().toList()) {
      trim(kind.list(), kind.count(), KEPT_OF_A_KIND);
    }
    trim(ALL, COUNT_OF_ALL, KEPT_IN_ALL);
  }

  /** It walks the whole list, so it waits until that is a tenth too long. */
  private void trim(Key list, Key count, int kept) throws RocksDBException {
    if (count(count) <= kept + kept / 10) {
      return;
    }
    int[] passed = {0};
    List<Act> oldest =
        database.range(list, list.end(), Integer.MAX_VALUE, Act.class, _ -> passed[0]++ >= kept);
    try (Change change = database.change()) {
      for (Act act : oldest) {
        for (Key row : rows(act)) {
          change.delete(row);
        }
      }
      recount(change, oldest, -1);
      change.commit();
    }
  }

  private void recount(Change change, List<Act> acts, int each) throws RocksDBException {
    for (var kind : acts.stream().collect(Collectors.groupingBy(KindIn::of)).entrySet()) {
      raise(change, kind.getKey().count(), each * kind.getValue().size());
    }
    raise(change, COUNT_OF_ALL, each * acts.size());
  }

  private void raise(Change change, Key count, int by) throws RocksDBException {
    int raised = count(count) + by;
    if (raised == 0) {
      change.delete(count);
    } else {
      change.putBytes(count, ByteBuffer.allocate(Integer.BYTES).putInt(raised).array());
    }
  }

  private int count(Key count) throws RocksDBException {
    byte[] stored = database.bytes(count);
    return stored == null ? 0 : ByteBuffer.wrap(stored).getInt();
  }

  public List<Act> page(ActQuery query) throws RocksDBException {
    String namespace = query.namespace();
    ActQuery.Position after = query.after();
    var found = new ArrayList<Act>();
    for (Key list : listsFor(query)) {
      found.addAll(
          database.range(
              after == null ? list : row(list, after.at(), after.id()).end(),
              list.and(Long.MAX_VALUE - Math.max(query.since(), 0)).end(),
              query.limit(),
              Act.class,
              act -> namespace == null || namespace.equals(act.target().namespace())));
    }
    return found.stream().sorted(Act.NEWEST_FIRST).limit(query.limit()).toList();
  }

  private static List<Key> listsFor(ActQuery query) {
    String namespace = query.namespace();
    if (query.by() != null) {
      return List.of(listBy(query.by()));
    }
    return namespace == null
        ? List.of(ALL)
        : Stream.of(Act.Kind.values()).map(kind -> new KindIn(namespace, kind).list()).toList();
  }

  private static Key listBy(String sender) {
    return new Key(Family.INDEX, 'c').and(sender);
  }

  private static List<Key> rows(Act act) {
    return Stream.of(ALL, KindIn.of(act).list(), listBy(act.by()))
        .map(list -> row(list, act.at(), act.id()))
        .toList();
  }

  private static Key row(Key list, long at, String id) {
    return list.and(Long.MAX_VALUE - at).and(id);
  }
}
