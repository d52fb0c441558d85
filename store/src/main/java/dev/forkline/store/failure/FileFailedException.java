package dev.forkline.store.failure;

import dev.forkline.store.ShardStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;

/** A history file could not be read or written. It gets no further than {@link ShardStore}. */
public final class FileFailedException extends UncheckedIOException {
  private static final long serialVersionUID = 1;

  public final transient Path file;

  public FileFailedException(Path file, IOException cause) {
    super(cause);
    this.file = file;
  }

  public boolean isDamage() {
    return getCause() instanceof CorruptStoreException;
  }
}
