/**
 * Replicated logs. A node runs one {@link dev.forkline.replication.Host}, which holds its replica
 * of each group, and applies each group's log to a {@link dev.forkline.replication.Machine}.
 *
 * <p>An append that succeeded is on the disks of a majority, and is never lost or reordered while
 * only a minority of the group's replicas have lost data. No type here mentions the Raft library.
 */
@NullMarked
package dev.forkline.replication;

import org.jspecify.annotations.NullMarked;
