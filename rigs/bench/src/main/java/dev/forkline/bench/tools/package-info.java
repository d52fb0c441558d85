/**
 * Simulated tools: an HTTP server that plays a workload's tools and records every call, and the
 * means to start and control one.
 */
@NullMarked
package dev.forkline.bench.tools;

import org.jspecify.annotations.NullMarked;
