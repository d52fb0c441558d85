/** What clients and tools sent and got, on one clock, and the files that keep it. */
@NullMarked
package dev.forkline.faults.record;

import org.jspecify.annotations.NullMarked;
