package dev.forkline.core.state;

import dev.forkline.core.codec.Formats;
import dev.forkline.core.codec.Since;
import org.jspecify.annotations.Nullable;

/**
 * The restore that a cluster began with. The old cluster may have gone on after its backup, so
 * whatever does not carry this id may have been done there. A backup holds only other ids, or none,
 * and so needs no marking.
 *
 * @param id differs even between two restores of one backup
 * @param at when the old cluster had stopped at the latest
 * @param notBefore the time of the backup, for as long as {@code at} is open
 * @param setBackTo when the cluster found its time to be before {@code at}, as after a lead has
 *     been ended. The backup's own times are still to be compared with {@code at}.
 * @param inPlace set if it follows a lost majority. Unlike after a backup, the workers have then
 *     run on, and each shard is from another moment.
 */
@Since(Formats.SECOND)
public record Restore(
    String id,
    long at,
    @Since(Formats.THIRD) @Nullable Long notBefore,
    @Since(Formats.FIFTH) @Nullable Long setBackTo,
    @Since(Formats.SIXTH) @Nullable Boolean inPlace) {
  /** More than any two clocks that are taken for right differ. */
  private static final long SKEW_MILLIS = 60_000;

  public Restore(String id, long at) {
    this(id, at, null, null, null);
  }

  /** Until it is {@link #dated}, anything may have begun before it. */
  public static Restore undated(String id, long backupTakenAt) {
    return new Restore(id, Long.MAX_VALUE, backupTakenAt, null, null);
  }

  /** The same for a lost majority. The clock may not be agreed yet, so nothing bounds its date. */
  public static Restore afterALoss(String id) {
    return new Restore(id, Long.MAX_VALUE, 0L, null, true);
  }

  public Restore dated(long now) {
    if (notBefore != null) {
      return new Restore(id, Math.max(now, notBefore), null, null, inPlace);
    }
    return isAheadOf(now) ? new Restore(id, at, null, now, inPlace) : this;
  }

  public boolean isAheadOf(long now) {
    return now + SKEW_MILLIS < doneBy();
  }

  /** When the old cluster had stopped at the latest, in the time that this one has now. */
  public long doneBy() {
    return setBackTo == null ? at : setBackTo;
  }

  /** Whether a time that has yet to come was taken by a clock that led, before the restore. */
  public boolean followedTimeAhead(long time, long now) {
    return now + SKEW_MILLIS < time && time <= at;
  }
}
