/** Which coordinators hold and lead each group. Pure: no clock, thread or socket. */
@NullMarked
package dev.forkline.coordinator.placement;

import org.jspecify.annotations.NullMarked;
