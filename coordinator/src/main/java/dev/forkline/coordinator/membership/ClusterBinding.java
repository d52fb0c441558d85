package dev.forkline.coordinator.membership;

import dev.forkline.coordinator.peers.Mesh;
import dev.forkline.coordinator.peers.Offer;
import dev.forkline.coordinator.peers.PeerTopic;
import dev.forkline.coordinator.peers.Seeds;
import dev.forkline.coordinator.process.ChecksummedFile;
import dev.forkline.core.codec.Formats;
import dev.forkline.core.codec.Since;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Ties a data directory to one cluster, before it holds any replica. A disk that is left over from
 * the cluster that a backup came from has later terms, and would overwrite the restored one.
 */
public final class ClusterBinding {
  record Saved(String clusterId) {}

  /** From a node that holds its cluster's metadata alone, and so is no leftover of another. */
  @Since(Formats.THIRD)
  record Founding(String clusterId) {}

  static final PeerTopic<Founding> FOUNDING = new PeerTopic<>("founding", Founding.class);

  private static final Logger LOG = LoggerFactory.getLogger(ClusterBinding.class);

  private final Path file;
  private final Mesh mesh;
  private final Seeds seeds;
  private @Nullable Saved saved;
  private @Nullable String waitingFor;
  private volatile boolean toldToGoOn;
  private volatile @Nullable String beingFounded;

  /** Call it before the mesh has any link. {@code founded} is null on any but a founder. */
  public ClusterBinding(Path file, Seeds seeds, @Nullable String founded) throws IOException {
    this.file = file;
    this.mesh = seeds.mesh();
    this.seeds = seeds;
    try {
      saved = ChecksummedFile.read(file, Saved.class);
    } catch (ChecksummedFile.DamagedException e) {
      saved = null; // Like any other damaged file, it is fetched from the others again.
    }
    String known = saved == null ? founded : saved.clusterId();
    if (known != null) {
      mesh.swearTo(known);
    }
    mesh.listen(FOUNDING, (_, news) -> beingFounded = news.clusterId());
  }

  /**
   * A lone founder needs the others' answers before it can lead, so they must believe it sooner.
   */
  static void announceFounding(Mesh mesh) {
    String cluster = mesh.cluster();
    if (cluster != null) {
      mesh.broadcast(FOUNDING, new Founding(cluster));
    }
  }

  /** Null until this node can be sure of it. It is on the disk before it is given. */
  public synchronized @Nullable String clusterId() {
    if (saved == null) {
      String chosen = mesh.cluster() != null ? mesh.cluster() : choose();
      if (chosen == null) {
        return null;
      }
      try {
        ChecksummedFile.write(file, new Saved(chosen));
      } catch (IOException e) {
        return null; // A disk that cannot take this could take no replica.
      }
      saved = new Saved(chosen);
      mesh.swearTo(chosen);
    }
    return saved.clusterId();
  }

  /** Runs {@code found} and then belongs to that cluster, unless it belongs to one already. */
  public synchronized boolean foundIfFree(String clusterId, Runnable found) {
    boolean free = saved == null && mesh.cluster() == null;
    if (free) {
      found.run();
      mesh.swearTo(clusterId);
    }
    return free;
  }

  /** Takes the operator's word that the coordinators which do not answer have nothing to say. */
  public void goOn() {
    toldToGoOn = true;
  }

  /** A leftover disk cannot elect a leader alone, so a cluster that works is the right one. */
  private @Nullable String choose() {
    List<Offer> all = mesh.offers();
    List<Offer> working =
        all.stream()
            .filter(offer -> offer.working() || offer.cluster().equals(beingFounded))
            .toList();
    List<String> clusters =
        (working.isEmpty() ? all : working).stream().map(Offer::cluster).distinct().toList();
    List<String> silent = seeds.notAmong(mesh.contacts());
    if (clusters.isEmpty()) {
      return null;
    } else if (mesh.hasNamesake()) {
      waitFor("the other coordinator with its id to stop");
    } else if (clusters.size() > 1) {
      waitFor("the coordinators of all but one of these clusters to stop: " + clusters);
    } else if (working.isEmpty() && all.size() == 1 && !silent.isEmpty() && !toldToGoOn) {
      waitFor(
          "an answer from %s, or `forkline recover`, since the one disk that it has heard of may be left over from another cluster"
              .formatted(String.join(" or ", silent)));
    } else {
      return clusters.getFirst();
    }
    return null;
  }

  private void waitFor(String what) {
    if (!what.equals(waitingFor)) {
      waitingFor = what;
      LOG.warn("This coordinator takes no replica yet. It waits for {}.", what);
    }
  }
}
