package dev.forkline.store.tables;

import dev.forkline.store.listing.Ending;

/**
 * How far expiry has got, as numbers of {@link Ending}s: {@code ids <= history <= next}.
 *
 * @param ids the first ending whose id is still taken
 * @param history the first ending that still has its history
 * @param next the number that the next workflow to end will get
 */
public record Marks(long ids, long history, long next) {}
