/** Turns a call into a request, and whatever comes of that into an outcome. */
@NullMarked
package dev.forkline.worker.call;

import org.jspecify.annotations.NullMarked;
