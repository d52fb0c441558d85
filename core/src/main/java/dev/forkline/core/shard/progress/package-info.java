/**
 * How far one workflow has come: its confirmed steps, which hold real values only, and the facts
 * that log them.
 */
@NullMarked
package dev.forkline.core.shard.progress;

import org.jspecify.annotations.NullMarked;
