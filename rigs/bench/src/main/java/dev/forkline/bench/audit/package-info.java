/** Compares what a cluster committed with the oracle and with the tools' own record. */
@NullMarked
package dev.forkline.bench.audit;

import org.jspecify.annotations.NullMarked;
