/**
 * Runbooks and tools: what they say, and what a step asks for once its inputs are known.
 *
 * <p>Everything here is immutable and pure. The same source and values give the same answer on
 * every node, which is what lets a step be evaluated on guesses now and on real results later.
 */
@NullMarked
package dev.forkline.runbook;

import org.jspecify.annotations.NullMarked;
