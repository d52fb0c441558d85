package dev.forkline.coordinator.backup;

import dev.forkline.coordinator.catalog.Restoration;
import dev.forkline.coordinator.catalog.Token;
import dev.forkline.coordinator.clock.Jumps;
import dev.forkline.coordinator.metadata.Metadata;
import dev.forkline.coordinator.placement.Topology;
import dev.forkline.core.codec.Formats;
import dev.forkline.core.codec.Since;
import dev.forkline.transport.ClusterTokens;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A backup's first entry. The files of each shard follow it, as {@code shard-N/NAME}.
 *
 * @param takenAt the backup may lack whatever happened from then on
 * @param files how many follow, so that a backup that was cut short is refused
 * @param tokenHash recognises each of the cluster's tokens without holding it. Spaces separate
 *     them.
 * @param jumps of the clock on which its windows and timers were set
 */
public record Manifest(
    long takenAt,
    int files,
    String tokenHash,
    Metadata metadata,
    @Since(Formats.FOURTH) @Nullable Jumps jumps) {
  static final String ENTRY = "manifest";

  /** Where the namespaces are, if {@code metadata} has none. */
  static final String VOLUMES_ENTRY = "volumes";

  public Manifest(long takenAt, int files, String tokenHash, Metadata metadata) {
    this(takenAt, files, tokenHash, metadata, null);
  }

  static Manifest of(
      long takenAt, int files, String token, Metadata metadata, @Nullable Jumps jumps) {
    return new Manifest(takenAt, files, String.join(" ", hashes(token, metadata)), metadata, jumps);
  }

  /** Whether the cluster had this token. */
  public boolean cameFrom(String token) {
    return hashes(token, metadata).stream().anyMatch(tokenHash::contains);
  }

  private static List<String> hashes(String tokens, Metadata metadata) {
    String cluster = metadata.topology().clusterId();
    return new ClusterTokens(tokens)
        .accepted().stream().map(one -> Token.hash(cluster + "/" + one)).toList();
  }

  /** The metadata of a cluster restored from it, which holds every write. */
  public Metadata restoredAs(Topology topology) {
    return Metadata.founding(
        topology, Restoration.ofABackup(metadata.catalog(), topology.clusterId(), takenAt));
  }
}
