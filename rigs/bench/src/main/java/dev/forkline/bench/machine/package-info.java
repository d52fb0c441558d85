/** What each machine of a run spends its time on, from Linux's counters. */
@NullMarked
package dev.forkline.bench.machine;

import org.jspecify.annotations.NullMarked;
