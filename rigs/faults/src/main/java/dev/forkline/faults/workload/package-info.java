/** The tools and runbooks of a fault run, with what a serial run of them would do. */
@NullMarked
package dev.forkline.faults.workload;

import org.jspecify.annotations.NullMarked;
