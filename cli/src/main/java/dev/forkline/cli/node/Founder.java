package dev.forkline.cli.node;

import dev.forkline.coordinator.Coordinator;
import dev.forkline.coordinator.Founding;
import dev.forkline.coordinator.backup.BackupSource;
import dev.forkline.coordinator.placement.Contact;
import dev.forkline.transport.config.NodeConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.UUID;

/** Makes a new cluster in the data directories of its first coordinators. */
public final class Founder {
  public static final String WHEN_READY =
      "The cluster takes workflows once `forkline status` says that it is ready.";
  public static final String NEXT =
      "Now run `forkline node CONFIG` on every machine. " + WHEN_READY;

  private Founder() {}

  /** An empty cluster, with the shards and replicas of the first config. */
  public static Founding found(List<NodeConfig> founders) throws IOException {
    NodeConfig.Coordinator first = duties(founders.getFirst());
    var founding =
        new Founding(
            UUID.randomUUID().toString(),
            contacts(founders),
            first.shards() == 0 ? Founding.DEFAULT_SHARDS : first.shards(),
            Founding.replicasOf(founders.getFirst()));
    for (NodeConfig founder : founders) {
      Coordinator.found(founder, founding);
    }
    return founding;
  }

  /** A cluster with what a backup holds. */
  public static void restore(List<NodeConfig> founders, BackupSource backup) throws IOException {
    founders.forEach(Founder::duties);
    long now = System.currentTimeMillis();
    for (NodeConfig founder : founders) {
      Coordinator.restore(founder, contacts(founders), backup, now);
    }
  }

  /** Reads the config of a coordinator that founds a cluster alone. */
  public static NodeConfig readLoneFounder(Path file) {
    NodeConfig config = NodeConfig.read(file);
    duties(config);
    String lack =
        Founding.lackOfCoordinators(
            Founding.replicasOf(config), Set.copyOf(config.coordinators()).size());
    if (lack != null) {
      throw new IllegalArgumentException(file + ": " + lack);
    }
    return config;
  }

  static List<Contact> contacts(List<NodeConfig> founders) {
    return founders.stream().map(Contact::of).toList();
  }

  static NodeConfig.Coordinator duties(NodeConfig config) {
    if (config.duties() instanceof NodeConfig.Coordinator duties) {
      return duties;
    }
    throw new IllegalArgumentException("A worker cannot found a cluster. Name a coordinator.");
  }
}
