package dev.forkline.transport;

import dev.forkline.core.room.ByteBudget;
import java.util.function.Supplier;

/**
 * A message that takes turns with those of other lines, behind all that is sent plainly.
 *
 * @param offeredBytes about its size, if it is to wait until the receiver has room; otherwise 0
 * @param content called on the link's thread when its turn has come, so nothing waits as a copy
 * @param onGone runs there once, when it has left or its link has closed
 */
public record Parcel(
    ByteBudget.Line line, int offeredBytes, Supplier<byte[]> content, Runnable onGone) {}
