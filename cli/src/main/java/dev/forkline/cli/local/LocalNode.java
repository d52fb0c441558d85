package dev.forkline.cli.local;

import dev.forkline.transport.Address;
import dev.forkline.transport.config.NodeConfig;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One process of a local cluster, as its config file describes it. */
record LocalNode(Path file, NodeConfig config, Path log) {
  String id() {
    return config.id();
  }

  NodeConfig.@Nullable Coordinator coordinator() {
    return config.duties() instanceof NodeConfig.Coordinator duties ? duties : null;
  }

  int workers() {
    return config.duties() instanceof NodeConfig.Worker duties ? duties.count() : 0;
  }

  @Nullable String api() {
    var duties = coordinator();
    return duties == null ? null : "http://" + duties.api();
  }

  List<Address> ports() {
    var duties = coordinator();
    return duties == null
        ? List.of()
        : List.of(duties.api(), duties.listen(), duties.replication());
  }
}
