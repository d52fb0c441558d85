package dev.forkline.bench.neighbour;

import dev.forkline.bench.cluster.LocalCluster;
import dev.forkline.bench.workload.Documents;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that say what cluster a load runs on, and where its findings go. */
final class Testbed {
  /** As many as a shard has replicas, so that each holds every log. */
  static final int COORDINATORS = 3;

  @Option(
      names = "--launcher",
      paramLabel = "FILE",
      description = "The bin/forkline of the build to test. Default: this one.")
  @Nullable Path launcher;

  @Option(names = "--workers", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
  int workers = 2;

  @Option(names = "--port", description = "The cluster's first port. Default: free ports.")
  int port;

  @Option(
      names = "--scratch",
      paramLabel = "DIR",
      description = "Where the cluster keeps data. Default: ${DEFAULT-VALUE}.")
  Path scratch = Path.of(System.getProperty("java.io.tmpdir"));

  @Option(names = "--keep", description = "Leave the cluster's logs and data there.")
  boolean keep;

  @Option(names = "--json", paramLabel = "FILE", description = "Also write the findings here.")
  @Nullable Path json;

  LocalCluster newCluster() throws IOException {
    var local =
        launcher == null
            ? new LocalCluster(scratch)
            : new LocalCluster(scratch, launcher.toString());
    if (keep) {
      local.keepFiles();
    }
    return local;
  }

  void report(Object findings) throws IOException {
    if (json != null) {
      Files.createDirectories(json.toAbsolutePath().getParent());
      Documents.JSON.writerWithDefaultPrettyPrinter().writeValue(json.toFile(), findings);
    }
  }
}
