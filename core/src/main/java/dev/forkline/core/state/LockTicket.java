package dev.forkline.core.state;

import dev.forkline.core.codec.Formats;
import dev.forkline.core.codec.Since;

/**
 * A workflow's place at a lock, as the lock's shard stores it.
 *
 * @param number orders those that wait. It is negative for one that had won the lock before a lost
 *     majority.
 */
@Since(Formats.SIXTH)
public record LockTicket(LockBid bid, long number, boolean holds) {}
