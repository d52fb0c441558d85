package dev.forkline.store.failure;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Stored files are damaged. Trying again will not help: another replica must supply them. */
public sealed class CorruptStoreException extends IOException {
  private static final long serialVersionUID = 1;

  public CorruptStoreException(String what, @Nullable Throwable cause) {
    super("The store is corrupt: " + what, cause);
  }

  /** A record was lost while there was one replica, so no later one has it either. */
  public static final class BeyondRepair extends CorruptStoreException {
    private static final long serialVersionUID = 1;

    public BeyondRepair(String problem) {
      super(problem, null);
    }
  }
}
