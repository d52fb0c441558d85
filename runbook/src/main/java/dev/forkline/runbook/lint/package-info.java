/** Finds what is wrong or suspect in a definition that can be read. It evaluates no step. */
@NullMarked
package dev.forkline.runbook.lint;

import org.jspecify.annotations.NullMarked;
