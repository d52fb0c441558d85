package dev.forkline.store.expiry;

import static java.util.Objects.requireNonNull;

import dev.forkline.core.codec.Formats;
import dev.forkline.core.codec.Since;
import dev.forkline.core.state.Descent;
import dev.forkline.core.state.EndedWorkflow;
import dev.forkline.core.state.Firing;
import dev.forkline.core.state.KeyId;
import dev.forkline.core.state.Remit;
import dev.forkline.core.state.SharedKey;
import dev.forkline.core.state.WorkflowKey;
import dev.forkline.store.failure.FileFailedException;
import dev.forkline.store.listing.Ending;
import dev.forkline.store.listing.Summary;
import dev.forkline.store.rocks.Database;
import dev.forkline.store.rocks.Database.Change;
import dev.forkline.store.rocks.Family;
import dev.forkline.store.rocks.Key;
import dev.forkline.store.tables.Ages;
import dev.forkline.store.tables.CopyRoom;
import dev.forkline.store.tables.Keys;
import dev.forkline.store.tables.Marks;
import dev.forkline.store.tables.StoredHistory;
import dev.forkline.store.tables.Tables;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;

/**
 * One round of dropping what has expired. Two marks walk the queue of endings: the first drops
 * histories, and the second, which never passes it, drops ids. Live workflows are not in the queue.
 *
 * <p>Both marks pass over a workflow with an unsettled write, which a person may have to see. Its
 * ending stays behind them, until a later round finds the write gone.
 */
public final class Expiry {
  /** How many records go under one hold of the writer's lock. */
  private static final int CHUNK = 128;

  /** The same for receipts, which may be large. */
  private static final int RECEIPTS = 8;

  /** A round goes this far under the budget, so that few records are copied. */
  private static final double TARGET_SHARE_OF_BUDGET = 0.9;

  /** However full the disk, whoever waits for a workflow gets this long to read its result. */
  private static final long GRACE_MILLIS = 60_000;

  /** Another node's clock began each promised window, so keys and ids outstay theirs by this. */
  private static final long SKEW_MILLIS = 5_000;

  /** A reminder to look at a shared key, which may have been granted again by then. */
  public record Due(long at, KeyId id) {
    public Due(SharedKey key) {
      this(key.forgottenAt(), key.id());
    }
  }

  /** A reminder to look at an alert, which may have been heard of again by then. */
  @Since(Formats.SECOND)
  public record FiringDue(long at, WorkflowKey alert) {}

  private final Tables tables;
  private final Database database;
  private final long now;
  private final Ages ages;

  /** Of the workflows that had rows in the history's family. */
  private long latestStartDropped = -1;

  /** How much has yet to go for the budget. */
  private long excessBytes;

  private boolean droppedAny;
  private boolean movedAny;
  private long movedFrom;
  private Key movedKeysFrom = Keys.ALL_APPLIED_KEYS;
  private Key movedFiringsFrom = Keys.ALL_FIRINGS;
  private @Nullable FileFailedException damage;
  private long passedFrom;
  private long firstPassed = Long.MAX_VALUE;
  private Key keysFrom = Keys.ALL_KEY_EXPIRIES;
  private Key firingsFrom = Keys.ALL_FIRING_EXPIRIES;

  public Expiry(Tables tables, long now, Ages ages) {
    this.tables = tables;
    this.database = tables.database;
    this.now = now;
    this.ages = ages;
    passedFrom = tables.firstPassed;
  }

  public void run(long historyMillis, long budgetBytes) throws RocksDBException {
    Marks before = tables.marks;
    long needed = tables.neededBytes();
    excessBytes = needed > budgetBytes ? needed - (long) (TARGET_SHARE_OF_BUDGET * budgetBytes) : 0;
    inChunks(change -> dropHistories(change, ages.before(now, historyMillis)));
    inChunks(this::dropSettled);
    inChunks(this::dropIds);
    inChunks(this::dropPassed);
    inChunks(this::dropKeys);
    inChunks(this::dropFirings);
    Marks after = tables.marks;
    compact(
        (after.history() - before.history())
            / (double) Math.max(1, after.next() - before.history()));
  }

  /** {@code share} is how much of the histories, from the oldest on, this round has walked. */
  private void compact(double share) throws RocksDBException {
    if (latestStartDropped >= 0) {
      database.compact(Keys.ALL_HISTORY, Keys.ALL_HISTORY.and(latestStartDropped + 1), share);
    }
    if (droppedAny) {
      database.compact(Family.OPEN); // The arguments of their writes were there.
    }
    if (latestStartDropped >= 0) {
      tables.dropped.set(true);
    }
    if (damage != null) {
      throw damage;
    }
  }

  /**
   * Frees what settled writes, expired keys and programs, and all that has moved, still take, so
   * that no history goes in their place.
   */
  public void reclaim(long worthBytes, CopyRoom room) throws RocksDBException {
    boolean hasDeadWrites = tables.writes.haveDeadRows.getAndSet(false);
    inChunks(this::dropKeys); // Its lock also waits for the batch that deleted those.
    if (hasDeadWrites) {
      database.compact(Family.OPEN);
    }
    Remit serving = tables.remit;
    if (serving instanceof Remit.Serving(var own)
        && own != null
        && !serving.equals(tables.clearedUnder)) {
      inChunks(change -> dropMoved(change, serving));
      inChunks(change -> dropMovedKeys(change, own));
      inChunks(change -> dropMovedFirings(change, own));
      SpareReceipts.count(tables);
      tables.clearedUnder = serving;
      if (movedAny) {
        database.compact(Family.INDEX);
        tables.dropped.set(true);
      }
      compact(0);
    }
    if (database.blobBytes(Family.INDEX) > worthBytes) {
      database.findDeadBlobs(Keys.ALL_APPLIED_KEYS, Keys.ALL_PROGRAMS.end());
    }
    tables.deadBlobs.free(Keys.ALL_APPLIED_KEYS, Keys.ALL_PROGRAMS.end(), worthBytes, room);
    tables.deadBlobs.free(Keys.ALL_HISTORY, Keys.ALL_HISTORY.end(), worthBytes, room);
  }

  /**
   * Drops the programs that nobody needs, and takes those and expired receipts out of the files.
   * Returns false if it must wait for room.
   */
  public boolean clearIndex(long appliedThrough, Predicate<String> isDeleted, CopyRoom room)
      throws RocksDBException {
    if (tables.remit instanceof Remit.Serving) { // A copy's later workflows rely on its programs.
      inChunks(
          change -> {
            tables.programs.expire(change, appliedThrough, ages, isDeleted);
            return false;
          });
    }
    boolean isClear = !tables.indexHasDeleted.getAndSet(false);
    try {
      if (!isClear
          && tables.deadBlobs.rewrite(Keys.ALL_APPLIED_KEYS, Keys.ALL_PROGRAMS.end(), room)) {
        database.rewrite(Keys.ALL_KEY_EXPIRIES, Keys.ALL_KEY_EXPIRIES.end());
        if (tables.spareReceiptBytes > 0) {
          SpareReceipts.count(tables);
        }
        isClear = true;
      }
      return isClear;
    } finally {
      tables.indexHasDeleted.compareAndSet(false, !isClear);
    }
  }

  /** A growth has given these to another shard. */
  private boolean dropMoved(Change change, Remit remit) throws RocksDBException {
    List<EndedWorkflow> endings = tables.endings(movedFrom, CHUNK);
    for (EndedWorkflow each : endings) {
      movedFrom = each.number() + 1;
      if (!remit.shows(each.key())) {
        Summary ended = requireNonNull(database.get(Keys.ending(each.number()), Summary.class));
        if (hasHistory(ended)) {
          expireHistory(change, ended);
        }
        dropId(change, ended.key(), each.number());
        movedAny = true;
      }
    }
    return endings.size() == CHUNK;
  }

  private boolean dropMovedKeys(Change change, Descent own) throws RocksDBException {
    List<SharedKey> keys =
        database.range(movedKeysFrom, Keys.ALL_APPLIED_KEYS.end(), RECEIPTS, SharedKey.class);
    for (SharedKey key : keys) {
      movedKeysFrom = Keys.appliedKey(key.id()).end();
      if (key.knowsItsShard() && key.shard(own.shards()) != own.shard()) {
        change.delete(Keys.appliedKey(key.id()));
        change.delete(Keys.keyExpiry(key.forgottenAt(), key.id()));
        tables.indexHasDeleted.set(true);
        movedAny = true;
      }
    }
    return keys.size() == RECEIPTS;
  }

  private boolean dropMovedFirings(Change change, Descent own) throws RocksDBException {
    List<Firing> firings =
        database.range(movedFiringsFrom, Keys.ALL_FIRINGS.end(), CHUNK, Firing.class);
    for (Firing firing : firings) {
      movedFiringsFrom = Keys.firing(firing.alert()).end();
      if (!own.owns(firing.alert())) {
        change.delete(Keys.firing(firing.alert()));
        change.delete(Keys.firingExpiry(firing.expiresAt(), firing.alert()));
        change.delete(Keys.deferred(firing.alert()));
        movedAny = true;
      }
    }
    return firings.size() == CHUNK;
  }

  /**
   * Its records in files are only released. A {@link HistoryCompaction} takes them off the disk.
   */
  public static void dropHistory(Tables tables, Change change, Summary ended)
      throws RocksDBException {
    Key postscripts = Keys.postscripts(ended.key(), ended.startedAt());
    if (tables.database.has(postscripts)) {
      change.delete(postscripts);
    }
    for (Key row : Keys.rows(ended)) {
      change.delete(row);
    }
    tables.labels.drop(change, ended);
    tables.histories.onDropped(ended.key());
    try {
      StoredHistory history = tables.histories.of(ended);
      if (history != null) {
        history.drop(change, ended.committed());
      }
    } catch (FileFailedException e) {
      if (e.isDamage()) {
        releaseContents(tables, ended); // The thinning that meets the damage finds the rest.
      }
      throw e;
    }
    releaseContents(tables, ended);
  }

  private static void releaseContents(Tables tables, Summary ended) {
    if (ended.contents() != null) {
      tables.files.release(ended.contents());
    }
  }

  public static void dropId(Change change, WorkflowKey key, long ending) throws RocksDBException {
    change.delete(Keys.id(key));
    change.delete(Keys.ending(ending));
  }

  private boolean dropHistories(Change change, long endedBefore) throws RocksDBException {
    Marks marks = tables.marks;
    long number = marks.history();
    for (long end = Math.min(number + CHUNK, marks.next()); number < end; number++) {
      Summary ended = database.get(Keys.ending(number), Summary.class);
      if (ended == null) {
        continue; // Its id was used again.
      }
      if (tables.endingDates.of(number, ended, now)
          >= (excessBytes > 0
              ? Math.max(endedBefore, ages.before(now, GRACE_MILLIS))
              : endedBefore)) {
        break;
      }
      if (!hasWrite(ended)) {
        expireHistory(change, ended);
      }
    }
    tables.marks = new Marks(marks.ids(), number, marks.next());
    return number == marks.history() + CHUNK;
  }

  /** Only a day later would the second mark come to a history that the first has passed over. */
  private boolean dropSettled(Change change) throws RocksDBException {
    for (int i = 0; i < CHUNK && !tables.settledLate.isEmpty(); i++) {
      Ending ending = database.get(Keys.id(tables.settledLate.removeFirst()), Ending.class);
      if (ending != null && ending.number() < tables.marks.history()) {
        Summary ended = requireNonNull(database.get(Keys.ending(ending.number()), Summary.class));
        if (!hasWrite(ended)) {
          expireHistory(change, ended);
        }
      }
    }
    return !tables.settledLate.isEmpty();
  }

  private boolean dropIds(Change change) throws RocksDBException {
    Marks marks = tables.marks;
    long number = marks.ids();
    for (long end = Math.min(number + CHUNK, marks.history()); number < end; number++) {
      Summary ended = database.get(Keys.ending(number), Summary.class);
      if (ended == null) {
        continue;
      }
      if (tables.endingDates.of(number, ended, now)
          >= ages.before(now, SKEW_MILLIS + Retention.ID_WINDOW.toMillis())) {
        break;
      }
      dropRest(change, ended, number);
    }
    tables.marks = new Marks(number, marks.history(), marks.next());
    return number == marks.ids() + CHUNK;
  }

  private boolean dropPassed(Change change) throws RocksDBException {
    long ids = tables.marks.ids();
    List<Summary> passed =
        database.range(Keys.ending(passedFrom), Keys.ending(ids), CHUNK, Summary.class);
    for (Summary ended : passed) {
      long number = requireNonNull(database.get(Keys.id(ended.key()), Ending.class)).number();
      passedFrom = number + 1;
      if (!dropRest(change, ended, number)) {
        firstPassed = Math.min(firstPassed, number);
      }
    }
    if (passed.size() < CHUNK) {
      tables.firstPassed = Math.min(firstPassed, ids);
    }
    return passed.size() == CHUNK;
  }

  /** Drops all that is left of a workflow unless it has a write, and says whether it did. */
  private boolean dropRest(Change change, Summary ended, long number) throws RocksDBException {
    if (hasWrite(ended)) {
      return false;
    }
    if (hasHistory(ended)) {
      expireHistory(change, ended);
    }
    dropId(change, ended.key(), number);
    return true;
  }

  private void expireHistory(Change change, Summary ended) throws RocksDBException {
    if (ended.contents() == null
        || database.has(Keys.postscripts(ended.key(), ended.startedAt()))) {
      latestStartDropped = Math.max(latestStartDropped, ended.startedAt());
    }
    droppedAny = true;
    try {
      try {
        excessBytes -= excessBytes > 0 ? bytesOf(ended) : 0;
      } finally {
        dropHistory(tables, change, ended);
      }
    } catch (FileFailedException e) {
      if (!e.isDamage()) {
        throw e;
      }
      damage = e; // Where there is no other copy, the later ones must still expire.
    }
  }

  private long bytesOf(Summary ended) throws RocksDBException {
    StoredHistory history = tables.histories.of(ended);
    return (history == null ? 0 : history.bytes())
        + (ended.contents() == null ? 0 : ended.contents().length());
  }

  private boolean hasHistory(Summary ended) throws RocksDBException {
    return ended.contents() != null
        ? tables.files.has(ended.contents())
        : database.hasAny(Keys.history(ended.key(), ended.startedAt()));
  }

  private boolean hasWrite(Summary ended) {
    return tables.writes.anyOf(ended.key());
  }

  private boolean dropKeys(Change change) throws RocksDBException {
    long over = Math.max(0, now - SKEW_MILLIS);
    List<Due> dues = database.range(keysFrom, Keys.ALL_KEY_EXPIRIES.and(over), CHUNK, Due.class);
    for (Due due : dues) {
      SharedKey key = database.get(Keys.appliedKey(due.id()), SharedKey.class);
      if (key != null && key.forgottenAt() < over) {
        change.delete(Keys.appliedKey(due.id()));
      }
      tables.indexHasDeleted.set(true); // A later receipt may have replaced this one.
      keysFrom = Keys.keyExpiry(due.at(), due.id());
      change.delete(keysFrom);
    }
    return dues.size() == CHUNK;
  }

  private boolean dropFirings(Change change) throws RocksDBException {
    long over = Math.max(0, ages.before(now, Firing.KEPT_MILLIS) + Firing.KEPT_MILLIS);
    List<FiringDue> dues =
        database.range(firingsFrom, Keys.ALL_FIRING_EXPIRIES.and(over), CHUNK, FiringDue.class);
    for (FiringDue due : dues) {
      Firing firing = database.get(Keys.firing(due.alert()), Firing.class);
      if (firing != null && firing.expiresAt() < over) {
        change.delete(Keys.firing(due.alert()));
      }
      firingsFrom = Keys.firingExpiry(due.at(), due.alert());
      change.delete(firingsFrom);
    }
    return dues.size() == CHUNK;
  }

  private void inChunks(Chunk chunk) throws RocksDBException {
    boolean more = true;
    while (more && !tables.closing) {
      tables.writer.lock();
      try (Change change = database.change()) {
        more = chunk.fill(change);
        change.commit();
      } finally {
        tables.writer.unlock();
      }
    }
  }

  private interface Chunk {
    /** Adds some deletions, and says whether there may be more. */
    boolean fill(Change change) throws RocksDBException;
  }
}
