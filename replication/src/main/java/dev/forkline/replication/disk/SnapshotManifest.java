package dev.forkline.replication.disk;

import dev.forkline.replication.recovery.Position;
import java.util.List;

/**
 * What a snapshot holds.
 *
 * @param configuration the last log entry up to {@code position} that names the members
 */
public record SnapshotManifest(Position position, byte[] configuration, List<Item> files) {

  public long totalBytes() {
    return files.stream().mapToLong(Item::size).sum();
  }

  /** One of the machine's files, by its path inside the snapshot. */
  public record Item(String name, long size, long checksum) {}
}
