/**
 * Looks ahead of a workflow's turn, on real values and on guesses. No promise rests on it.
 *
 * <p>Each plan goes through three stages. {@link RealPath} finds the reads that real results call
 * for. {@link ForkTree} grows the likely futures from there, with guesses that a {@link Guesser}
 * gets from the predictor. {@link Bidder} starts the forks whose saving, by the {@link Timeline},
 * is worth the price in the {@link Terms}. What outlives a workflow is in {@link Learning}.
 */
@NullMarked
package dev.forkline.core.speculation;

import org.jspecify.annotations.NullMarked;
