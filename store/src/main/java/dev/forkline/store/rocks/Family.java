package dev.forkline.store.rocks;

/** RocksDB column families: data that changes in different ways is compacted apart. */
public enum Family {
  /** What is unfinished. It is small and churns, so compaction soon clears its tombstones. */
  OPEN("default"),
  /** Small records that are written once and found by name: ids, keys and listings. */
  INDEX("index"),
  /** Postscripts, and the histories from before the fourth format, in order of time. */
  HISTORY("history");

  public final String storedName;

  Family(String storedName) {
    this.storedName = storedName;
  }
}
