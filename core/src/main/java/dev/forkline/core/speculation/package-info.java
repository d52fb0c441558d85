/**
 * Looks ahead of a workflow's turn, on real values and on guesses. No promise rests on it.
 *
 * <p>Each plan goes through three stages. {@link RealPath} finds the reads that real results call
 * for. {@link ForkTree} grows the likely futures from there, with guesses that a {@link Guesser}
 * gets from the predictor. {@link Bidder} starts the forks whose saving, by the {@link
 * SampledFutures}, is worth their price, and {@link LateHedger} gives late calls a second attempt.
 *
 * <p>Three things that outlive a workflow decide how much is done: the {@link Calibration} of the
 * predictor's odds, the {@link WastePrice}, and each tool's {@link HedgeRecord}. {@link Learning}
 * holds them.
 */
@NullMarked
package dev.forkline.core.speculation;

import org.jspecify.annotations.NullMarked;
