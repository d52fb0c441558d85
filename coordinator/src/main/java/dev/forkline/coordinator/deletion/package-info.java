/**
 * Deletes a namespace once every shard has shown that nothing of it is open, and clears the disks
 * of what has expired.
 */
@NullMarked
package dev.forkline.coordinator.deletion;

import org.jspecify.annotations.NullMarked;
