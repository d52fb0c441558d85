/** Does a cold node's slow first work before it is given shards to lead. */
@NullMarked
package dev.forkline.coordinator.preload;

import org.jspecify.annotations.NullMarked;
