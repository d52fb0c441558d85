package dev.forkline.coordinator.backup;

import java.io.IOException;
import java.nio.file.Path;
import java.util.function.Predicate;

/** A backup that a cluster can be restored from. Its text names it for a person. */
public interface BackupSource {
  Manifest manifest() throws IOException;

  /** About as many as it takes once all is unpacked. */
  long bytes() throws IOException;

  /**
   * Unpacks the namespaces and each wanted shard, each into a directory that has its group's number
   * for a name.
   */
  void unpack(Predicate<Integer> wanted, Path into) throws IOException;
}
