/** Offers a workload to a cluster, and follows each workflow to its end. */
@NullMarked
package dev.forkline.bench.run;

import org.jspecify.annotations.NullMarked;
