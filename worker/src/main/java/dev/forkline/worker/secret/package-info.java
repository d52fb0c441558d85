/** Finds the secrets of a namespace, and keeps their values out of all that leaves the worker. */
@NullMarked
package dev.forkline.worker.secret;

import org.jspecify.annotations.NullMarked;
