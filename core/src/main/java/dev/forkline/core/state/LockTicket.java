package dev.forkline.core.state;

import dev.forkline.core.codec.Formats;
import dev.forkline.core.codec.Since;
import org.jspecify.annotations.Nullable;

/**
 * A workflow's place at a lock, as the lock's shard stores it.
 *
 * @param number orders those that wait. It is negative for one that had won the lock before a lost
 *     majority.
 * @param award null while it waits
 */
@Since(Formats.SIXTH)
public record LockTicket(LockBid bid, long number, @Nullable Award award) {
  /**
   * When the line gave it the lock.
   *
   * @param after the id of the cluster's {@link Restore} at that time
   */
  @Since(Formats.SIXTH)
  public record Award(long at, @Nullable String after) {}
}
