/**
 * Workload files, and the world that they describe: who arrives when, what each tool answers, and
 * how long it takes. All of it is a function of the seed. It imports no other package of the
 * project.
 */
@NullMarked
package dev.forkline.bench.workload;

import org.jspecify.annotations.NullMarked;
