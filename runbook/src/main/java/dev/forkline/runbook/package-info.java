/**
 * The values, names and limits that all of Forkline shares. The packages below read, check and
 * evaluate definitions.
 *
 * <p>Everything in this module is immutable once it is read, and pure. The same source and values
 * give the same answer on every node, which is what lets a step be evaluated on guesses now and on
 * real results later.
 */
@NullMarked
package dev.forkline.runbook;

import org.jspecify.annotations.NullMarked;
