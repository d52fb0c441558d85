/** Runs this node's replicas of shards, and the leader of each that it leads. */
@NullMarked
package dev.forkline.coordinator.shard;

import org.jspecify.annotations.NullMarked;
