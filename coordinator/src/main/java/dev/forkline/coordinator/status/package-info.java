/** What an operator can see of the cluster. */
@NullMarked
package dev.forkline.coordinator.status;

import org.jspecify.annotations.NullMarked;
