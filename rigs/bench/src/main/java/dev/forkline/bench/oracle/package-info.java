/**
 * The serial run of a workflow, computed without a cluster. It shares no code with the server, so
 * that one mistake cannot hide in both.
 */
@NullMarked
package dev.forkline.bench.oracle;

import org.jspecify.annotations.NullMarked;
