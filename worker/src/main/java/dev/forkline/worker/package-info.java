/**
 * The process that calls tools: the shell around {@link dev.forkline.core.worker.WorkerState}. It
 * has no disk and commits nothing. Each worker does all its I/O on one thread.
 */
@NullMarked
package dev.forkline.worker;

import org.jspecify.annotations.NullMarked;
