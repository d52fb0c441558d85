/**
 * What an expression can see from each place in a runbook, through any blocks, and what it reads of
 * earlier steps. It knows steps only by their places, and not what they do.
 */
@NullMarked
package dev.forkline.runbook.scope;

import org.jspecify.annotations.NullMarked;
