package dev.forkline.api.admin;

import dev.forkline.coordinator.Coordinator;
import dev.forkline.coordinator.metadata.BackupSchedule;
import dev.forkline.coordinator.metadata.BucketBackups;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * The backups to a bucket, as an operator sees them. While they are off, it has no {@code to}.
 *
 * @param warning why there may be no recent backup
 */
record BackupsView(
    @Nullable String every,
    @Nullable String to,
    @Nullable Integer keep,
    @Nullable String endpoint,
    @Nullable Last last,
    @Nullable String warning) {

  private static final String AFTER_A_RESTORE =
      "Backups are off, as in every restored cluster. `forkline backups --to s3://BUCKET/PREFIX` turns them on, with a prefix that no other cluster has used.";

  /** A backup takes some time, and so does a change of leader. */
  private static final long SLACK_MILLIS = 120_000;

  record Last(Instant at, String name, long bytes, long uploadedBytes) {
    static Last of(BucketBackups.LastBackup last) {
      return new Last(
          Instant.ofEpochMilli(last.id().at()),
          last.id().name(),
          last.bytes(),
          last.uploadedBytes());
    }
  }

  static BackupsView of(Coordinator node) {
    BucketBackups backups = node.backups();
    BackupSchedule schedule = backups == null ? null : backups.schedule();
    if (backups == null || schedule == null) {
      var restore = node.catalog().state().restore();
      boolean restored = backups == null && restore != null && restore.inPlace() == null;
      return new BackupsView(null, null, null, null, null, restored ? AFTER_A_RESTORE : null);
    }
    return new BackupsView(
        schedule.every(),
        schedule.to(),
        schedule.keep(),
        schedule.endpoint(),
        backups.last() == null ? null : Last.of(backups.last()),
        warning(backups, node.now()));
  }

  private static @Nullable String warning(BucketBackups backups, long now) {
    if (backups.failure() != null) {
      return "The latest try at a backup failed. " + backups.failure();
    }
    long overdueMillis = backups.overdueMillis(now);
    return overdueMillis < SLACK_MILLIS
        ? null
        : "The next backup is %d minutes late. The bucket may be slow."
            .formatted(overdueMillis / 60_000);
  }
}
