/** Makes this node's replicas and leaderships follow the topology. */
@NullMarked
package dev.forkline.coordinator.membership;

import org.jspecify.annotations.NullMarked;
