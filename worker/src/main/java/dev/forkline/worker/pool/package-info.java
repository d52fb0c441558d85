/** The one link of a pool's worker, which dials out to the API's port. */
@NullMarked
package dev.forkline.worker.pool;

import org.jspecify.annotations.NullMarked;
