/**
 * Where a runbook's steps and inputs lie once its blocks are written out, and how large that makes
 * it. It evaluates nothing.
 */
@NullMarked
package dev.forkline.runbook.layout;

import org.jspecify.annotations.NullMarked;
