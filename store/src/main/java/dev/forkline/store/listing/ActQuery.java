package dev.forkline.store.listing;

import dev.forkline.core.codec.Formats;
import dev.forkline.core.codec.Since;
import org.jspecify.annotations.Nullable;

/**
 * Asks for a page of acts, newest first.
 *
 * @param namespace null for all
 * @param by null for anyone
 * @param since the earliest time of day
 * @param after the last act of the page before
 */
@Since(Formats.SIXTH)
public record ActQuery(
    @Nullable String namespace,
    @Nullable String by,
    long since,
    @Nullable Position after,
    int limit) {

  /** An act's time and id. */
  @Since(Formats.SIXTH)
  public record Position(long at, String id) {}
}
