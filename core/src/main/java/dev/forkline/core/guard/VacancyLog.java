package dev.forkline.core.guard;

import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Hands on a keeper's wait for nodes that it has not heard from, so that the next does not begin it
 * again. The log then says when all the tool's places are free, and no place is granted until that
 * note's removal has committed.
 *
 * <p>The note is logged beside the tool's buckets, which see this log without it.
 */
final class VacancyLog implements SeatLog {
  /** No bucket has this key. */
  private static final String PLACES = "*places";

  private final ToolId tool;
  private final SeatLog log;
  private final Runnable wake;
  private Map<String, Long> buckets;
  private @Nullable Long freeAt;
  private @Nullable PendingLogWrite<Long> removal;

  VacancyLog(ToolId tool, SeatLog log, Runnable wake) {
    this.tool = tool;
    this.log = log;
    this.wake = wake;
    buckets = new TreeMap<>(log.refills(tool));
    freeAt = buckets.remove(PLACES);
  }

  /** When every call under an earlier keeper's lease is over, if the log says. */
  @Nullable Long freeAt() {
    return freeAt;
  }

  /** Only for a ledger that has never granted a place. */
  void note(long time) {
    if (freeAt == null && removal == null) {
      freeAt = time;
      record(tool, buckets, () -> {});
    }
  }

  /** Returns whether the note is gone for good, so that places may be granted. */
  boolean remove(long now) {
    if (freeAt != null) {
      removal = new PendingLogWrite<>(freeAt, now, wake);
      freeAt = null;
      record(tool, buckets, removal);
    }
    if (removal != null && removal.isDone()) {
      removal = null;
    }
    return removal == null;
  }

  boolean hasNews() {
    return removal != null && removal.isDone();
  }

  @Override
  public Map<String, Long> refills(ToolId id) {
    return buckets;
  }

  @Override
  public void afterRound(Runnable then) {
    log.afterRound(then);
  }

  @Override
  public void record(ToolId id, Map<String, Long> fullAt, Runnable then) {
    buckets = fullAt;
    var all = new TreeMap<>(fullAt);
    if (freeAt != null) {
      all.put(PLACES, freeAt);
    }
    log.record(id, all, then);
  }
}
