package dev.forkline.replication;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** A snapshot's files are damaged, so trying them again will not help. */
public final class CorruptSnapshotException extends IOException {
  private static final long serialVersionUID = 1;

  public CorruptSnapshotException(String message, @Nullable Throwable cause) {
    super(message, cause);
  }
}
