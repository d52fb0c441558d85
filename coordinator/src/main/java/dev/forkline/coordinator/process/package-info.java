/** What the node needs of its own process: threads, small files, and a way to stop at once. */
@NullMarked
package dev.forkline.coordinator.process;

import org.jspecify.annotations.NullMarked;
