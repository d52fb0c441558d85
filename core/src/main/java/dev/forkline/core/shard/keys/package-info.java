/**
 * Shared idempotency keys, as the shard that owns each key keeps them. At most one write holds a
 * key.
 */
@NullMarked
package dev.forkline.core.shard.keys;

import org.jspecify.annotations.NullMarked;
