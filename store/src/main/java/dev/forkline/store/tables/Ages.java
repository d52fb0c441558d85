package dev.forkline.store.tables;

/** Tells how old a record is, on a clock that may have jumped since. */
public interface Ages {
  Ages STEADY = (now, millis) -> now - millis;

  /** The time of a record that is now this old. */
  long before(long now, long millis);
}
