/**
 * Everything that decides: which step commits, which write is released, what is guessed. Nothing
 * here has a clock, a thread, a socket or a disk, so production and the simulator run the same
 * code. Start at {@code shard.Leader}.
 */
@NullMarked
package dev.forkline.core;

import org.jspecify.annotations.NullMarked;
