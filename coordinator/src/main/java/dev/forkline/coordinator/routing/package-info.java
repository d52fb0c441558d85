/** Takes a client's request from any coordinator to the leaders that can answer it. */
@NullMarked
package dev.forkline.coordinator.routing;

import org.jspecify.annotations.NullMarked;
