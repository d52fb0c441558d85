/**
 * The way in. {@link Leader} builds the parts of one term, and hands each event to the part that it
 * concerns.
 */
@NullMarked
package dev.forkline.core.shard.leader;

import org.jspecify.annotations.NullMarked;
