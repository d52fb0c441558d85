package dev.forkline.coordinator.metadata;

import dev.forkline.coordinator.bucket.BackupId;
import dev.forkline.core.codec.Formats;
import dev.forkline.core.codec.Since;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * How the backups to a bucket stand. It is no part of the catalog, so no restore brings it back.
 *
 * @param schedule null once they have been turned off
 * @param since when they began to go to this place, on the cluster's clock
 * @param failure why the latest try, or the cleaning after it, failed
 */
@Since(Formats.SIXTH)
public record BucketBackups(
    @Nullable BackupSchedule schedule,
    long since,
    @Nullable LastBackup last,
    @Nullable String failure) {

  /**
   * @param takenAt on the cluster's clock
   */
  public record LastBackup(BackupId id, long takenAt, long bytes, long uploadedBytes) {}

  /**
   * The default, since only an operator has a bucket, and a backup holds every output unencrypted.
   * Turn them on for any cluster that must outlive the loss of all its disks. See
   * journal/backups-to-a-bucket.md.
   */
  static final BucketBackups OFF = new BucketBackups(null, 0, null, null);

  /** Since when there has been no new backup, on the cluster's clock. */
  public long unsavedSince() {
    return last == null ? since : last.takenAt();
  }

  /** For how long the next backup has been due. */
  public long overdueMillis(long now) {
    long dueAt = last == null || schedule == null ? since : last.takenAt() + schedule.everyMillis();
    return schedule == null ? 0 : Math.max(0, now - dueAt);
  }

  BucketBackups with(@Nullable BackupSchedule next, long now) {
    if (next == null) {
      return OFF;
    }
    return schedule != null && schedule.goesToTheSamePlaceAs(next)
        ? new BucketBackups(next, since, last, failure)
        : new BucketBackups(next, now, null, null);
  }

  /** Whether nothing has changed that a try which began {@code then} has relied on. */
  public boolean isAs(BucketBackups then) {
    return Objects.equals(schedule, then.schedule)
        && since == then.since
        && Objects.equals(last, then.last);
  }

  public BucketBackups after(LastBackup made) {
    return new BucketBackups(schedule, since, made, failure);
  }

  public BucketBackups failing(@Nullable String why) {
    return new BucketBackups(schedule, since, last, why);
  }
}
