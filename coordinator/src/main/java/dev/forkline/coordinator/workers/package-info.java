/** The workers that have links to this node. */
@NullMarked
package dev.forkline.coordinator.workers;

import org.jspecify.annotations.NullMarked;
