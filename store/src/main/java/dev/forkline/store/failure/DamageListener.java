package dev.forkline.store.failure;

import java.nio.file.Path;

/** Whoever can replace a store. It is told on the reader's thread, and must not block. */
public interface DamageListener {
  /** Returns whether the store is to be replaced. Otherwise only that one read fails. */
  boolean damaged(CorruptStoreException damage);

  /** A read of this file has failed, perhaps only for a moment. */
  default void unreadable(Path file) {}
}
