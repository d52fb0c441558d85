/** The operator's brakes: holding writes, and limiting guesses. */
@NullMarked
package dev.forkline.cli.control;

import org.jspecify.annotations.NullMarked;
