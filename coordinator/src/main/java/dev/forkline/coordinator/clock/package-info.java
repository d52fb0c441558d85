/** The time that all coordinators agree on. Key windows, timers and expiry rest on it. */
@NullMarked
package dev.forkline.coordinator.clock;

import org.jspecify.annotations.NullMarked;
