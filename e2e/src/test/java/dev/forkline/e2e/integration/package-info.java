/**
 * The examples and the tutorial on a real cluster. Every server is started here, on loopback.
 * {@code .ci/install} installs the real ones.
 */
@NullMarked
package dev.forkline.e2e.integration;

import org.jspecify.annotations.NullMarked;
