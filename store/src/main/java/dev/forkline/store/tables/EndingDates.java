package dev.forkline.store.tables;

import dev.forkline.store.listing.Summary;
import java.util.List;
import org.rocksdb.RocksDBException;

/**
 * Dates the endings that lie in the future, since the cluster's time has been set back. Each would
 * hold up the expiry of all behind it. It needs the writer's lock.
 */
public final class EndingDates {
  /** Far more than the clocks of a cluster differ. */
  private static final long AHEAD_MILLIS = 60_000;

  private final Tables tables;

  /** Every ending before this number had happened by that time. */
  private long before;

  private long by;

  EndingDates(Tables tables) {
    this.tables = tables;
  }

  /** {@code now} is 0 while the time is unknown. */
  public long of(long number, Summary ended, long now) throws RocksDBException {
    long future = now + AHEAD_MILLIS;
    if (now == 0 || ended.endedAt() < future) {
      return ended.endedAt();
    }
    if (number >= before || by >= future) {
      findLater(number, now);
    }
    return by;
  }

  /** Any later ending that is past would do. Unless time went back twice, this finds the first. */
  private void findLater(long number, long now) throws RocksDBException {
    before = tables.marks.next();
    by = now;
    long ahead = number;
    while (ahead + 1 < before) {
      long middle = (ahead + before) / 2;
      List<Summary> next =
          tables.database.range(Keys.ending(middle), Keys.ending(before), 1, Summary.class);
      long at = next.isEmpty() ? by : next.getFirst().endedAt();
      if (at < now + AHEAD_MILLIS) {
        before = middle;
        by = at;
      } else {
        ahead = middle;
      }
    }
  }
}
