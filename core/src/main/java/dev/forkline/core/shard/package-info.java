/**
 * A shard's leader: events in, effects out. It decides at once, in memory, and logs what it decided
 * as facts. Whatever the outside could see waits until those facts are committed.
 */
@NullMarked
package dev.forkline.core.shard;

import org.jspecify.annotations.NullMarked;
