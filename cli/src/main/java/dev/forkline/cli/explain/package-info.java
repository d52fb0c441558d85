/** {@code forkline explain}: what each step waits for, and so how fast a runbook can go. */
@NullMarked
package dev.forkline.cli.explain;

import org.jspecify.annotations.NullMarked;
