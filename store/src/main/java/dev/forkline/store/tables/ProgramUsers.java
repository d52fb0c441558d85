package dev.forkline.store.tables;

import dev.forkline.core.codec.Formats;
import dev.forkline.core.codec.Since;
import dev.forkline.core.state.Submission;
import dev.forkline.store.rocks.Database;
import dev.forkline.store.rocks.Database.Change;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.rocksdb.RocksDBException;

/** Which namespaces have used each program. It needs the writer's lock. */
public final class ProgramUsers {
  private static final long EVER = Long.MIN_VALUE;

  /** Every use of the program from {@code since} on has such a record. */
  @Since(Formats.FIFTH)
  record User(String digest, String namespace, long since) {}

  private static final class Known {
    final long since;
    final Set<String> namespaces = new HashSet<>();
    boolean isStored;

    Known(long since) {
      this.since = since;
    }
  }

  private final Database database;
  private final Map<String, Known> byDigest = new HashMap<>();

  ProgramUsers(Database database) throws RocksDBException {
    this.database = database;
    for (User user : database.all(Keys.ALL_USERS, User.class)) {
      Known known = byDigest.computeIfAbsent(user.digest(), _ -> new Known(user.since()));
      known.namespaces.add(user.namespace());
      known.isStored = true;
    }
  }

  /** For a program that the store has not had. */
  void begin(String digest) {
    byDigest.putIfAbsent(digest, new Known(EVER));
  }

  public void add(Change change, Submission workflow, long now) throws RocksDBException {
    String digest = workflow.program();
    String namespace = workflow.key().namespace();
    Known known = byDigest.computeIfAbsent(digest, _ -> new Known(now));
    boolean isNew = known.namespaces.add(namespace);
    if (known.isStored ? isNew : database.format >= Formats.FIFTH) {
      for (String each : known.isStored ? Set.of(namespace) : known.namespaces) {
        change.put(Keys.users(digest).and(each), new User(digest, each, known.since));
      }
      known.isStored = true;
    }
  }

  /** The programs that only deleted namespaces have used from this time on. */
  Set<String> orphans(long from, Predicate<String> isDeleted) {
    return byDigest.entrySet().stream()
        .filter(it -> it.getValue().since < from && !it.getValue().namespaces.isEmpty())
        .filter(it -> it.getValue().namespaces.stream().allMatch(isDeleted))
        .map(Map.Entry::getKey)
        .collect(Collectors.toCollection(HashSet::new));
  }

  void forget(Change change, String digest) throws RocksDBException {
    Known known = byDigest.remove(digest);
    if (known != null && known.isStored) {
      for (String namespace : known.namespaces) {
        change.delete(Keys.users(digest).and(namespace));
      }
    }
  }
}
