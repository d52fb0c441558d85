/** Founds a cluster on coordinators that run and are empty. See journal/kubernetes.md. */
@NullMarked
package dev.forkline.coordinator.founding;

import org.jspecify.annotations.NullMarked;
