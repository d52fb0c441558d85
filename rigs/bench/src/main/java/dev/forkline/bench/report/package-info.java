/** The figures of a run, as JSON and as tables. */
@NullMarked
package dev.forkline.bench.report;

import org.jspecify.annotations.NullMarked;
