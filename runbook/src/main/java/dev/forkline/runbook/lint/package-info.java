/**
 * Finds what is wrong or suspect in a definition that can be read. It runs when one is validated or
 * applied, and never in a workflow.
 */
@NullMarked
package dev.forkline.runbook.lint;

import org.jspecify.annotations.NullMarked;
