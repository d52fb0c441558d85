/** Keeps a node's process from living on when it can no longer answer. */
@NullMarked
package dev.forkline.transport.stall;

import org.jspecify.annotations.NullMarked;
