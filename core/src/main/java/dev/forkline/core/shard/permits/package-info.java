/**
 * What a leader's calls hold of their tools' limits, and what it logs of that for its successor.
 */
@NullMarked
package dev.forkline.core.shard.permits;

import org.jspecify.annotations.NullMarked;
