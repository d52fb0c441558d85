package dev.forkline.coordinator.backup;

import dev.forkline.coordinator.bucket.StoredBackup;
import dev.forkline.coordinator.metadata.MetadataSnapshot;
import dev.forkline.coordinator.placement.Topology;
import dev.forkline.core.codec.Codec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Predicate;

/**
 * What a {@link BucketRound} has uploaded. The metadata group's files are the manifest and the
 * {@link MetadataSnapshot#VOLUMES_FILE}.
 */
public record BackupInBucket(StoredBackup stored) implements BackupSource {
  @Override
  public Manifest manifest() throws IOException {
    return Codec.decode(stored.read(Topology.METADATA, Manifest.ENTRY), Manifest.class);
  }

  @Override
  public long bytes() {
    return stored.index().bytes();
  }

  @Override
  public void unpack(Predicate<Integer> wanted, Path into) throws IOException {
    stored.unpack(group -> group == Topology.METADATA || wanted.test(group), into);
    Files.delete(into.resolve(Integer.toString(Topology.METADATA), Manifest.ENTRY));
  }

  @Override
  public String toString() {
    return stored.toString();
  }
}
