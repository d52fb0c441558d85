/** The cluster under test, as any user sees it: its launcher, its API and its processes. */
@NullMarked
package dev.forkline.bench.cluster;

import org.jspecify.annotations.NullMarked;
