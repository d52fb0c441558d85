package dev.forkline.coordinator.backup;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Predicate;

/** What {@link Backup} has written. */
public record BackupFile(Path file) implements BackupSource {
  @Override
  public Manifest manifest() throws IOException {
    try (var unpacker = new Unpacker(file)) {
      return unpacker.manifest();
    }
  }

  @Override
  public long bytes() throws IOException {
    return Files.size(file);
  }

  @Override
  public void unpack(Predicate<Integer> wanted, Path into) throws IOException {
    try (var unpacker = new Unpacker(file)) {
      unpacker.unpack(unpacker.manifest(), wanted, into);
    }
  }

  @Override
  public String toString() {
    return file.toString();
  }
}
