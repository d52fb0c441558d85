/** Learns from real results what a step is likely to return. No promise rests on it. */
@NullMarked
package dev.forkline.core.predictor;

import org.jspecify.annotations.NullMarked;
