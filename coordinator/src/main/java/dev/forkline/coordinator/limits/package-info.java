/** Runs the guard on a coordinator: gives it a thread, the time, and the links to its peers. */
@NullMarked
package dev.forkline.coordinator.limits;

import org.jspecify.annotations.NullMarked;
