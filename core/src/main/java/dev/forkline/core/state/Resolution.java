package dev.forkline.core.state;

import dev.forkline.core.codec.Formats;
import dev.forkline.core.codec.Since;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A person's word on a write that was in doubt.
 *
 * @param items of a {@code for_each} step, the word on each item that had one, this first one too.
 *     A step is logged as bytes, whose format nothing checks, so its maker must ask the cluster's.
 * @param newKey set if the write's later attempts have a new idempotency key
 */
public record Resolution(
    String by,
    long at,
    boolean applied,
    boolean forced,
    @Since(Formats.THIRD) @Nullable List<Item> items,
    @Since(Formats.SIXTH) @Nullable Boolean newKey) {

  public Resolution(String by, long at, boolean applied, boolean forced) {
    this(by, at, applied, forced, null, null);
  }

  /** The word on the item at {@code index} in the step's output. */
  @Since(Formats.THIRD)
  public record Item(
      int index,
      String by,
      long at,
      boolean applied,
      boolean forced,
      @Since(Formats.SIXTH) @Nullable Boolean newKey) {}

  public Item ofItem(int index) {
    return new Item(index, by, at, applied, forced, newKey);
  }

  public Resolution withItems(List<Item> all) {
    return new Resolution(by, at, applied, forced, all, newKey);
  }
}
