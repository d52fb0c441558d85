package dev.forkline.store.failure;

import java.io.IOException;
import java.io.UncheckedIOException;

/**
 * This node's store is closed, damaged, or on a disk that fails. Another replica's may be sound.
 */
public final class StoreFailedException extends UncheckedIOException {
  private static final long serialVersionUID = 1;

  public StoreFailedException(IOException cause) {
    super(cause);
  }
}
