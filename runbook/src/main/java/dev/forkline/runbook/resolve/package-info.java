/**
 * Judges an output that is to stand for a write's lost reply, by evaluating later steps on values
 * that are partly unknown.
 *
 * <p>{@link dev.forkline.runbook.resolve.OutputCheck} is the only way in. No step's own evaluation
 * uses this package, so a mistake here can refuse or accept a resolution, and nothing else.
 */
@NullMarked
package dev.forkline.runbook.resolve;

import org.jspecify.annotations.NullMarked;
