/** {@code forkline explain}: finds a runbook, and prints its explanation. */
@NullMarked
package dev.forkline.cli.explain;

import org.jspecify.annotations.NullMarked;
