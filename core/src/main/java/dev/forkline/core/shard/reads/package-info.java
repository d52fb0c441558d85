/**
 * Calls of read tools, by version: their attempts, retries, hedges, room and sharing. Nothing here
 * can confirm a step, or send a write.
 */
@NullMarked
package dev.forkline.core.shard.reads;

import org.jspecify.annotations.NullMarked;
