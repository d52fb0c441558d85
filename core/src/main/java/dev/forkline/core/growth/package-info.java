/**
 * Multiplies the shards. A shard is a hash modulo the count, so with k times as many, each new
 * shard (a child) has one parent.
 *
 * <p>Each parent copies to its children while it serves. Then it is sealed, and sends the rest.
 * Once every child is filled, the metadata takes the new count, which is the one commit point. To
 * all else that is a change of leader. {@link dev.forkline.core.growth.Steward} takes these steps
 * for one shard, and {@code rigs/model/growth.pml} checks them.
 *
 * <p>It may import {@code state}, {@code history}, {@code guard} and {@code codec}.
 */
@NullMarked
package dev.forkline.core.growth;

import org.jspecify.annotations.NullMarked;
