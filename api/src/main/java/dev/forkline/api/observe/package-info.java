/**
 * Metrics, statistics, traces and log lines, all made from committed steps. They hold names, counts
 * and times, and never an input, an argument or an output.
 */
@NullMarked
package dev.forkline.api.observe;

import org.jspecify.annotations.NullMarked;
