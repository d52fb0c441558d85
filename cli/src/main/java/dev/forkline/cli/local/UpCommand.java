package dev.forkline.cli.local;

import com.sun.management.OperatingSystemMXBean;
import dev.forkline.cli.node.BackupPlace;
import dev.forkline.cli.terminal.Exit;
import dev.forkline.cli.terminal.Terminal;
import dev.forkline.coordinator.backup.BackupSource;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "up",
    sortOptions = false,
    description = {
      "Start a cluster on this machine, and leave it running.",
      "In a directory that holds one, start the nodes that are not running, with their data."
    })
public final class UpCommand implements Callable<Integer> {
  @Option(
      names = "--dir",
      required = true,
      paramLabel = "D",
      defaultValue = "${env:FORKLINE_DIR}",
      description = "For the cluster's config, data and logs.")
  Path directory;

  @Mixin LocalClusterOptions shape;

  @Option(
      names = "--restore",
      paramLabel = "BACKUP",
      description =
          "Make the new cluster from a backup file or s3://bucket/prefix, with every write held.")
  @Nullable String backup;

  @Option(
      names = "--timeout",
      defaultValue = "2m",
      paramLabel = "TIME",
      description = "Give up after this long without progress. Default: ${DEFAULT-VALUE}.")
  Duration timeout;

  @Mixin Terminal terminal;

  @Override
  public Integer call() throws IOException, InterruptedException {
    shape.check();
    if (directory.toString().isEmpty()) {
      throw terminal.misuse("--dir is empty.");
    }
    if (backup != null && ClusterDirectory.holdsCluster(directory)) {
      throw new IOException(directory + " holds a cluster. Restore into a new directory.");
    }
    BackupSource source = backup == null ? null : BackupPlace.of(backup).newest(null, terminal);
    try (var files = new ClusterDirectory(directory)) {
      if (ClusterDirectory.holdsCluster(files.root)) {
        files.grow(shape);
      } else {
        files.found(shape, source);
      }
      List<LocalNode> nodes = files.nodes();
      List<String> apis = nodes.stream().map(LocalNode::api).filter(Objects::nonNull).toList();
      List<String> share = coordinatorShare(apis.size());
      new Startup(files.root, nodes, node -> node.workers() > 0 ? List.of() : share).run(timeout);
      terminal.table(
          List.of(
              List.of("Coordinators:", String.join(" ", apis)),
              List.of("Workers:", "" + nodes.stream().mapToInt(LocalNode::workers).sum()),
              List.of("Token:", "in " + files.root.resolve("cluster.json")),
              List.of("Logs:", files.root.resolve("logs").toString())));
    }
    if (backup != null) {
      terminal.line(
          "Every write is held. Run `forkline token keep` or `forkline token drop`, and then `forkline release cluster`.");
    }
    return Exit.OK;
  }

  /** Each JVM would size its heap and its pools as if it had the machine to itself. */
  private static List<String> coordinatorShare(int coordinators) {
    long memory =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
    long heapMib = Math.clamp((memory >> 20) / 3 / coordinators, 256, 4096);
    int cores = Math.max(2, Runtime.getRuntime().availableProcessors() / coordinators);
    return List.of("-Xmx" + heapMib + "m", "-XX:ActiveProcessorCount=" + cores);
  }
}
