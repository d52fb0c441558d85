/**
 * The work on the one step whose earlier steps are all confirmed. A new kind of step is a {@link
 * Turn} of its own, and a case in {@link TurnChoice}. A turn sees its workflow only as a {@link
 * TurnHost}.
 */
@NullMarked
package dev.forkline.core.shard.turns;

import org.jspecify.annotations.NullMarked;
