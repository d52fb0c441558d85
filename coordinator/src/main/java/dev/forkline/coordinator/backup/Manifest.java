package dev.forkline.coordinator.backup;

import static dev.forkline.core.Invariants.invariant;

import dev.forkline.coordinator.catalog.CatalogState;
import dev.forkline.coordinator.catalog.Change;
import dev.forkline.coordinator.catalog.Command;
import dev.forkline.coordinator.catalog.Hold;
import dev.forkline.coordinator.catalog.Level;
import dev.forkline.coordinator.catalog.Token;
import dev.forkline.coordinator.clock.Jumps;
import dev.forkline.coordinator.metadata.Metadata;
import dev.forkline.coordinator.placement.Topology;
import dev.forkline.core.codec.Formats;
import dev.forkline.core.codec.Since;
import dev.forkline.core.state.Restore;
import dev.forkline.transport.ClusterTokens;
import java.time.Instant;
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

  /** Every change of a workflow logs the id, so it is short. */
  private static final int ID_CHARS = 12;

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
    String reason =
        "Restored from a backup of %s. Release it only if the old cluster had stopped before this one started. Any write that the old cluster may have made then waits, in doubt.%s"
            .formatted(Instant.ofEpochMilli(takenAt), earlierHold());
    var hold =
        new Command(
            topology.clusterId(),
            Hold.BY_RESTORE,
            takenAt,
            new Change.HoldWrites(Level.CLUSTER, reason));
    var restore = Restore.undated(Token.hash(topology.clusterId()).substring(0, ID_CHARS), takenAt);
    CatalogState catalog =
        metadata.catalog().apply(hold).state().restoredBy(restore).withTokensSuspended();
    invariant(
        catalog.holds().stream().anyMatch(held -> held.level().equals(Level.CLUSTER)),
        "a restored cluster holds every write",
        topology.clusterId());
    return Metadata.founding(topology, catalog);
  }

  /** A level has one hold, so whoever lifts the restore's must learn that this goes with it. */
  private String earlierHold() {
    return metadata.catalog().holds().stream()
        .filter(held -> held.level().equals(Level.CLUSTER))
        .map(
            held ->
                " Releasing also lifts the hold that %s had set: %s"
                    .formatted(held.by(), held.reason()))
        .findAny()
        .orElse("");
  }
}
