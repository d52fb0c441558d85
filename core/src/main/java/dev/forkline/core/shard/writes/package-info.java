/**
 * Each write from its logged intent until it is forgotten. {@link WriteMachine} has the rules by
 * which it leaves at most once.
 */
@NullMarked
package dev.forkline.core.shard.writes;

import org.jspecify.annotations.NullMarked;
