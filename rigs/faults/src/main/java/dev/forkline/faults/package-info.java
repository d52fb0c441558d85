/**
 * Fault runs: a real cluster under load and faults, judged only by what its clients and tools see.
 * This module imports nothing of the server, so that the two cannot share a mistake.
 */
@NullMarked
package dev.forkline.faults;

import org.jspecify.annotations.NullMarked;
