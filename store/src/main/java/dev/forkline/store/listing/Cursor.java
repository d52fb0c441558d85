package dev.forkline.store.listing;

/** A place in the order of listings: newest start first, then by id. It holds in every shard. */
public record Cursor(long startedAt, String id) implements Comparable<Cursor> {

  /** Reads what {@link #toString} wrote. */
  public static Cursor parse(String text) {
    if (!text.matches("[0-9]{1,18}-.+")) {
      throw new IllegalArgumentException("This is not a cursor from an earlier page.");
    }
    int dash = text.indexOf('-');
    return new Cursor(Long.parseLong(text.substring(0, dash)), text.substring(dash + 1));
  }

  @Override
  public int compareTo(Cursor other) {
    int byTime = Long.compare(other.startedAt, startedAt);
    return byTime != 0 ? byTime : id.compareTo(other.id);
  }

  @Override
  public String toString() {
    return startedAt + "-" + id;
  }
}
