/**
 * What a leader may ask of the node around it. The node's shards share these objects, so each must
 * be thread-safe, never block, and answer the same for the same history.
 */
@NullMarked
package dev.forkline.core.port;

import org.jspecify.annotations.NullMarked;
