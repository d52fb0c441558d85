/** A cluster of real processes on this machine, and the faults that are done to it. */
@NullMarked
package dev.forkline.faults.cluster;

import org.jspecify.annotations.NullMarked;
