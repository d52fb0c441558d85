package dev.forkline.store.tables;

import static java.util.Objects.requireNonNull;

import dev.forkline.core.state.Program;
import dev.forkline.core.state.WorkflowKey;
import dev.forkline.store.rocks.Database.Change;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.rocksdb.RocksDBException;

/**
 * Drops the programs that no workflow can need again. It goes by the times in the log, or by one at
 * which all of the log had been applied. A replica that is days behind has yet to apply workflows
 * that rely on what it holds.
 */
public final class Programs {
  /** Past this, a leader logs the program again, and no workflow that failed can be resumed. */
  private static final long KEPT_MILLIS = Program.RESUME_MILLIS + 2 * Program.RELOG_MILLIS;

  /** When a program was last logged, or was last seen to be needed. */
  record Use(String digest, long at) {}

  private final Tables tables;
  private long sweptAt;

  Programs(Tables tables) {
    this.tables = tables;
  }

  public void put(Change change, Program program) throws RocksDBException {
    if (!tables.database.has(Keys.use(program.digest()))) {
      tables.users.begin(program.digest());
    }
    change.put(Keys.program(program.digest()), program);
  }

  /** For a quiet shard. A leader logs a program anew for each namespace that begins to use it. */
  public void expire(Change change, long appliedThrough, Ages ages, Predicate<String> isDeleted)
      throws RocksDBException {
    long neededFrom = ages.before(appliedThrough, KEPT_MILLIS);
    sweep(change, Set.of(), neededFrom + KEPT_MILLIS);
    Set<String> orphans = tables.users.orphans(neededFrom, isDeleted);
    orphans.removeAll(orphans.isEmpty() ? Set.of() : running());
    for (String digest : orphans) {
      drop(change, digest);
    }
  }

  private void drop(Change change, String digest) throws RocksDBException {
    change.delete(Keys.program(digest));
    change.delete(Keys.use(digest));
    tables.users.forget(change, digest);
    tables.indexHasDeleted.set(true);
  }

  /**
   * Room is made only now, since nothing else takes any.
   *
   * @param inBatch all that {@code change} has stored so far, of which the database knows nothing
   */
  public void logged(Change change, String digest, Set<String> inBatch, long now)
      throws RocksDBException {
    if (now - sweptAt >= Program.RELOG_MILLIS) {
      sweptAt = now;
      sweep(change, inBatch, now);
    }
    keep(change, digest, now);
  }

  public static void keep(Change change, String digest, long now) throws RocksDBException {
    change.put(Keys.use(digest), new Use(digest, now));
  }

  private void sweep(Change change, Set<String> spared, long now) throws RocksDBException {
    List<Use> old =
        tables.database.all(Keys.ALL_USES, Use.class).stream()
            .filter(use -> use.at() < now - KEPT_MILLIS && !spared.contains(use.digest()))
            .toList();
    Set<String> running = old.isEmpty() ? Set.of() : running();
    for (Use use : old) {
      if (running.contains(use.digest())) {
        keep(change, use.digest(), now);
      } else {
        drop(change, use.digest());
      }
    }
  }

  private Set<String> running() throws RocksDBException {
    var digests = new HashSet<String>();
    for (WorkflowKey key : tables.live.keySet()) {
      digests.add(requireNonNull(tables.submission(key)).program());
    }
    return digests;
  }
}
