/**
 * A replica's files: their layout, snapshots, and repair at start. Whatever moment the power fails,
 * what is left is a state that the replica once had.
 */
@NullMarked
package dev.forkline.replication.disk;

import org.jspecify.annotations.NullMarked;
