package dev.forkline.core.speculation;

/**
 * Whether a cache may keep one step's replies. Some caches ignore {@code no-cache}, and would give
 * a scout's reply to the real read. So a step is scouted only once a reply has ruled that out, and
 * never after one has not. Thread-safe.
 */
final class CacheRecord {
  private record Seen(String tool, boolean cache) {}

  private volatile Seen seen = new Seen("", false);

  /** {@code tool} is the digest of a definition. Returns whether this is news. */
  boolean note(String tool, boolean cache) {
    return isNews(tool, cache) && take(tool, cache);
  }

  private boolean isNews(String tool, boolean cache) {
    Seen known = seen;
    return !known.tool().equals(tool) || (cache && !known.cache());
  }

  private synchronized boolean take(String tool, boolean cache) {
    boolean isNews = isNews(tool, cache);
    seen = isNews ? new Seen(tool, cache) : seen;
    return isNews;
  }

  boolean showsNone(String tool) {
    Seen known = seen;
    return !known.cache() && known.tool().equals(tool);
  }

  /** Under whichever definition of its tool was last seen. */
  boolean showsOne() {
    return seen.cache();
  }
}
