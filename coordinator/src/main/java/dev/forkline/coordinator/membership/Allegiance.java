package dev.forkline.coordinator.membership;

import dev.forkline.coordinator.peers.Mesh;
import dev.forkline.coordinator.process.Sealed;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * Ties a data directory to one cluster, before it holds any replica. A disk that is left over from
 * the cluster that a backup came from has later terms, and would overwrite the restored one.
 */
public final class Allegiance {
  record Saved(String clusterId) {}

  private final Path file;
  private final Mesh mesh;
  private @Nullable Saved saved;

  /** Call it before the mesh has any link. */
  public Allegiance(Path file, Mesh mesh) throws IOException {
    this.file = file;
    this.mesh = mesh;
    try {
      saved = Sealed.read(file, Saved.class);
    } catch (Sealed.DamagedException e) {
      saved = null; // Like any other damaged file, it is fetched from the others again.
    }
    if (saved != null) {
      mesh.belongTo(saved.clusterId());
    }
  }

  /** Null until the mesh knows it. It is on the disk before it is given. */
  public synchronized @Nullable String clusterId() {
    String heard = mesh.cluster();
    if (saved == null && heard != null) {
      try {
        Sealed.write(file, new Saved(heard));
      } catch (IOException e) {
        return null; // A disk that cannot take this could take no replica. The next call tries
        // again.
      }
      saved = new Saved(heard);
    }
    return saved == null ? null : saved.clusterId();
  }
}
