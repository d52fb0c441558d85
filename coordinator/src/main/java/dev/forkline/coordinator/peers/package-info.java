/** Messages and questions between coordinators. Any may be lost; none is repeated here. */
@NullMarked
package dev.forkline.coordinator.peers;

import org.jspecify.annotations.NullMarked;
