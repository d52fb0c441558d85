/**
 * Runs the programs that a machine's owner has listed. A write is reported as unknown only once
 * every process that it started has ended, since its leader takes that for the end of its sender.
 */
@NullMarked
package dev.forkline.worker.command;

import org.jspecify.annotations.NullMarked;
