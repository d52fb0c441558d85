package dev.forkline.core.growth;

import dev.forkline.core.codec.Formats;
import dev.forkline.core.codec.Since;

/**
 * How far one group's leader is with its copy.
 *
 * @param attempt 0 if it copies nothing
 * @param workflows how many it has copied
 * @param close whether what is left would take only a moment
 * @param delivered whether it is sealed and its children are filled. That stays true of the
 *     attempt.
 */
@Since(Formats.FOURTH)
public record Headway(int shard, long attempt, long workflows, boolean close, boolean delivered) {}
