package dev.forkline.store;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;

/** A history file could not be read or written. It gets no further than {@link ShardStore}. */
final class FileFailedException extends UncheckedIOException {
  private static final long serialVersionUID = 1;

  final transient Path file;

  FileFailedException(Path file, IOException cause) {
    super(cause);
    this.file = file;
  }

  boolean isDamage() {
    return getCause() instanceof CorruptStoreException;
  }
}
