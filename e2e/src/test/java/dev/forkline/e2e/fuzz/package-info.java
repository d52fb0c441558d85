/**
 * Feeds mutations of good input to each parser. CI always uses one seed, so that it repeats; {@code
 * -Dseed=N} explores, and {@code -Drounds=N} makes it longer. No mutated address is ever called.
 */
@NullMarked
package dev.forkline.e2e.fuzz;

import org.jspecify.annotations.NullMarked;
