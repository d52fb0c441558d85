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
 */
@Since(Formats.SECOND)
public record Restore(String id, long at, @Since(Formats.THIRD) @Nullable Long notBefore) {
  public Restore(String id, long at) {
    this(id, at, null);
  }

  /** Until it is {@link #dated}, anything may have begun before it. */
  public static Restore undated(String id, long backupTakenAt) {
    return new Restore(id, Long.MAX_VALUE, backupTakenAt);
  }

  public Restore dated(long now) {
    return notBefore == null ? this : new Restore(id, Math.max(now, notBefore));
  }
}
