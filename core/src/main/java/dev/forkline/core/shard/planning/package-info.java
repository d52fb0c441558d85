/** A planner's view of one workflow. It can reach reads only. */
@NullMarked
package dev.forkline.core.shard.planning;

import org.jspecify.annotations.NullMarked;
