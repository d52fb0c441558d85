/**
 * Which format this node may write and send. A cluster's format rises only when every node reads
 * the next one, and from then on older nodes are kept out.
 */
@NullMarked
package dev.forkline.coordinator.format;

import org.jspecify.annotations.NullMarked;
