/** Judges what clients ask of a shard, and answers them from committed state only. */
@NullMarked
package dev.forkline.core.shard.requests;

import org.jspecify.annotations.NullMarked;
