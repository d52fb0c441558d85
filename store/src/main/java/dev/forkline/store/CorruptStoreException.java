package dev.forkline.store;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Stored files are damaged. Trying again will not help: another replica must supply them. */
public final class CorruptStoreException extends IOException {
  private static final long serialVersionUID = 1;

  CorruptStoreException(String what, @Nullable Throwable cause) {
    super("The store is corrupt: " + what, cause);
  }
}
