/** Deletes a namespace once every shard has shown that nothing of it is open. */
@NullMarked
package dev.forkline.coordinator.deletion;

import org.jspecify.annotations.NullMarked;
