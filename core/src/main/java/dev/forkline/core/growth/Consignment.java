package dev.forkline.core.growth;

import dev.forkline.core.codec.Formats;
import dev.forkline.core.codec.Since;
import dev.forkline.core.state.Descent;
import dev.forkline.core.state.Fact;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One part of a parent's copy for a child, which logs it as one batch. It is safe to repeat.
 *
 * @param parentsTerm each of the parent's leaders copies from the start
 * @param number counts from 0, which empties the child
 * @param descent set in the last part
 * @param lateAmong set if the parent has lost the entries of a growth that is done: the count by
 *     its own log
 */
@Since(Formats.FOURTH)
public record Consignment(
    int child,
    long attempt,
    long parentsTerm,
    long number,
    List<Fact> facts,
    @Nullable Descent descent,
    @Since(Formats.SIXTH) @Nullable Integer lateAmong) {}
