/**
 * What every part of one leader shares: the time, the facts on their way to the log, the mail to
 * other shards, and work that waits for its turn or for another thread. It knows no workflow's
 * state.
 */
@NullMarked
package dev.forkline.core.shard.term;

import org.jspecify.annotations.NullMarked;
