/**
 * The deterministic simulator. A seed decides a cluster, its runbooks, its clients and its faults,
 * and the same seed always gives the same run.
 */
@NullMarked
package dev.forkline.sim;

import org.jspecify.annotations.NullMarked;
