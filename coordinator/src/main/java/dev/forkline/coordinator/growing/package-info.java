/** Carries a growth of the shards through its stages. Its rules are in {@code core.growth}. */
@NullMarked
package dev.forkline.coordinator.growing;

import org.jspecify.annotations.NullMarked;
