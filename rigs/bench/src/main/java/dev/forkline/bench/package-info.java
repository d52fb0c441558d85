/**
 * The commands {@code bench} and {@code demo}. This module knows Forkline only by its HTTP API and
 * its command line.
 */
@NullMarked
package dev.forkline.bench;

import org.jspecify.annotations.NullMarked;
