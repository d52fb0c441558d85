/** Keeps calls within each tool's limits, and speculation out of the way of confirmed calls. */
@NullMarked
package dev.forkline.core.guard;

import org.jspecify.annotations.NullMarked;
