/** Looks ahead of a workflow's turn, on real values and on guesses. No promise rests on it. */
@NullMarked
package dev.forkline.core.speculation;

import org.jspecify.annotations.NullMarked;
