/**
 * Decides whether a read by GET may leave before its turn.
 *
 * <p>A cache could keep an early call's reply, and give it to a later read. So each early GET has a
 * <i>cache buster</i>: a parameter with a value that no other call has. That is safe only if the
 * tool ignores it, and no cache does. A <i>probe</i> repeats a call that was just made in its turn,
 * with a buster, and gives a {@link Finding}. {@link CacheEvidence} weighs those.
 *
 * <p>See journal/early-gets.md.
 */
@NullMarked
package dev.forkline.core.caching;

import org.jspecify.annotations.NullMarked;
