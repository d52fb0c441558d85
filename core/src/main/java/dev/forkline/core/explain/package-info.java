/**
 * What each step waits for, and so how fast a runbook can go. The command line and the console both
 * show it. It decides nothing about any workflow.
 */
@NullMarked
package dev.forkline.core.explain;

import org.jspecify.annotations.NullMarked;
