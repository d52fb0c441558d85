/** Runbooks and their steps: what each step asks for once the outputs that it reads are known. */
@NullMarked
package dev.forkline.runbook.model;

import org.jspecify.annotations.NullMarked;
