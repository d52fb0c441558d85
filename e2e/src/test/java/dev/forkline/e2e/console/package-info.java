/** Drives the web console in Chromium, against a cluster that {@code bin/forkline up} started. */
@NullMarked
package dev.forkline.e2e.console;

import org.jspecify.annotations.NullMarked;
