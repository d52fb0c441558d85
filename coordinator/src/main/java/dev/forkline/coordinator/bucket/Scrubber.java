package dev.forkline.coordinator.bucket;

import dev.forkline.coordinator.bucket.Repository.Listing;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads a bucket's chunks back in turn, some after each backup, and marks the damaged ones. */
final class Scrubber {
  private static final Logger LOG = LoggerFactory.getLogger(Scrubber.class);

  /** About 10 GiB a day, since a bucket's traffic is often billed. */
  private static final int BYTES_A_MILLISECOND = 128;

  /** What a small chunk counts for, which bounds the requests. */
  private static final int LEAST_BYTES = 64 << 10;

  private static final int AT_ONCE = 8;

  /** {@code turn} is a hash, so that new chunks cannot keep it from the old. */
  private record Place(long turn, int group, String name) {}

  /** The last turn taken. It starts anywhere, or leaders that change would all read the same. */
  private long reached = ThreadLocalRandom.current().nextLong();

  /** Below zero after it has read more than its share. */
  private final AtomicLong creditBytes = new AtomicLong();

  /**
   * Reads what {@code millis} allow, of the chunks older than that backup. A cluster that has lost
   * its latest metadata may write that backup's own again, under the same names.
   */
  void readBack(BackupIndex newest, long millis, Stock stock) throws IOException {
    creditBytes.updateAndGet(left -> Math.min(left, 0) + millis * BYTES_A_MILLISECOND);
    List<Place> due = inTurn(newest, stock);
    for (int from = 0; from < due.size() && creditBytes.get() > 0; from += AT_ONCE) {
      List<Place> some = due.subList(from, Math.min(due.size(), from + AT_ONCE));
      reached = some.getLast().turn();
      Queue<Place> damaged = new ConcurrentLinkedQueue<>();
      SideBySide.each(
          some,
          place -> {
            if (isDamaged(place, newest.id(), stock.repository)) {
              damaged.add(place);
            }
          });
      for (Place place : damaged) {
        mark(place, stock);
      }
    }
  }

  private List<Place> inTurn(BackupIndex newest, Stock stock) throws IOException {
    var all = new ArrayList<Place>();
    for (BackupIndex.GroupCopy copy : newest.groups()) {
      for (String name : stock.of(copy.group()).sound()) {
        if (Chunk.backupIn(name).orElseThrow() < newest.id().number()) {
          all.add(new Place(Stock.hash(copy.group(), name), copy.group(), name));
        }
      }
    }
    all.sort((a, b) -> Long.compareUnsigned(a.turn() - reached - 1, b.turn() - reached - 1));
    return all;
  }

  /** Some servers answer for a damaged object with an error, as they would in an outage. */
  private boolean isDamaged(Place place, BackupId readable, Repository repository)
      throws IOException {
    try {
      return differs(place, repository);
    } catch (IOException first) {
      var _ = repository.index(readable); // In an outage, this fails too.
      try {
        return differs(place, repository);
      } catch (IOException again) {
        return true;
      }
    }
  }

  /** One that has gone does not: another cleaner may have deleted it. */
  private boolean differs(Place place, Repository repository) throws IOException {
    byte[] bytes = repository.getUnchecked(place.group(), place.name());
    creditBytes.addAndGet(-Math.max(LEAST_BYTES, bytes == null ? 0 : bytes.length));
    return bytes != null && !Chunk.isNameOf(place.name(), bytes);
  }

  private static void mark(Place place, Stock stock) throws IOException {
    LOG.warn(
        "Chunk {} of group {} in {} cannot be read as it was written. No later backup will use it.",
        place.name(),
        place.group(),
        stock.repository.bucket());
    stock.repository.markDamaged(place.group(), place.name());
    Listing listing = stock.of(place.group());
    listing.sound().remove(place.name());
    listing.damaged().add(place.name());
  }
}
