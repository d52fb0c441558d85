/**
 * {@code forkline test}. It holds no rule of its own about what a runbook means: a real leader runs
 * the workflow, and the worker's own code judges the replies. Only the tools, the approver and the
 * clock are played from a file.
 */
@NullMarked
package dev.forkline.cli.trial;

import org.jspecify.annotations.NullMarked;
