/**
 * What a worker decides while it follows a query that its tool runs in the background. To the
 * leader, all of that is one attempt at a read.
 *
 * <p>It uses only the protocol's outcomes and the tool's definition.
 */
@NullMarked
package dev.forkline.core.job;

import org.jspecify.annotations.NullMarked;
