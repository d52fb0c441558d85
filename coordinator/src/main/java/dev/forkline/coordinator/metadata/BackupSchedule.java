package dev.forkline.coordinator.metadata;

import dev.forkline.core.codec.Formats;
import dev.forkline.core.codec.Since;
import dev.forkline.runbook.Durations;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * How the cluster backs itself up.
 *
 * @param every a duration, as its admin wrote it
 * @param to such as {@code s3://bucket/prefix}
 * @param endpoint null for the one in each coordinator's environment, or else AWS
 */
@Since(Formats.SIXTH)
public record BackupSchedule(String every, String to, int keep, @Nullable String endpoint) {
  public long everyMillis() {
    return Durations.parseMillis(every);
  }

  boolean goesToTheSamePlaceAs(BackupSchedule other) {
    return to.equals(other.to) && Objects.equals(endpoint, other.endpoint);
  }
}
