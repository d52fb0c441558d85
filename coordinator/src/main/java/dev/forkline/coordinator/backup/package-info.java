/**
 * Copies a running cluster into one file or a bucket, and unpacks either for a new cluster. Each
 * shard is consistent in itself, and holds all that was shown before the backup began. The shards
 * agree on shared keys.
 */
@NullMarked
package dev.forkline.coordinator.backup;

import org.jspecify.annotations.NullMarked;
