/**
 * Feeds mutations of good input to each parser. A run draws its seed, and a failure names it;
 * {@code -Dseed=N} repeats it, and {@code -Drounds=N} makes it longer. No mutated address is ever
 * called.
 */
@NullMarked
package dev.forkline.e2e.fuzz;

import org.jspecify.annotations.NullMarked;
