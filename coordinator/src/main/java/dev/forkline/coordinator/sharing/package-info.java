/** The thread and the links around a node's {@link dev.forkline.core.sharing.SharedReads}. */
@NullMarked
package dev.forkline.coordinator.sharing;

import org.jspecify.annotations.NullMarked;
