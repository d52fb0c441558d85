/**
 * Holds a record against the promises. It reads the record alone, so a run can be checked again
 * later.
 */
@NullMarked
package dev.forkline.faults.check;

import org.jspecify.annotations.NullMarked;
