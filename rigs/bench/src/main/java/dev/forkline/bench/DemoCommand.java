package dev.forkline.bench;

import dev.forkline.bench.cluster.Cluster;
import dev.forkline.bench.cluster.LocalCluster;
import dev.forkline.bench.demo.Demo;
import dev.forkline.bench.run.Cleanup;
import dev.forkline.bench.tools.ToolProcess;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code forkline demo}. */
@Command(
    name = "demo",
    mixinStandardHelpOptions = true,
    description = "Start a cluster, and run incident runbooks with and without guessing.")
public final class DemoCommand implements Callable<Integer> {
  private static final int COORDINATORS = 3;
  private static final int WORKERS = 2;

  /** On few cores, the optimizing compiler would take most of the demo's one minute. */
  private static final String QUICK_COMPILER = "-XX:TieredStopAtLevel=1";

  @Spec CommandSpec spec;

  @Option(names = "--keep", description = "Leave the cluster and the tools running afterwards.")
  boolean keep;

  @Option(names = "--port", description = "The cluster's first port. Default: free ports.")
  int port;

  @Option(
      names = "--time-scale",
      paramLabel = "FRACTION",
      description = "Shrinks the tools' latencies. Default: ${DEFAULT-VALUE}.")
  double timeScale = 0.5;

  @Override
  public Integer call() {
    var out = spec.commandLine().getOut();
    try (var cleanup = new Cleanup()) {
      if (!(timeScale > 0)) {
        throw new IOException("--time-scale must be more than 0");
      }
      out.printf(
          "Starting %d coordinators, %d workers and simulated tools...%n", COORDINATORS, WORKERS);
      var local =
          cleanup.start(() -> new LocalCluster(Path.of(System.getProperty("java.io.tmpdir"))));
      var cluster = local.up(COORDINATORS, WORKERS, port, QUICK_COMPILER);
      var tools = cleanup.start(() -> ToolProcess.start(!keep));
      boolean correct = new Demo(out, timeScale).run(cluster, tools.url());
      if (keep) {
        cleanup.leaveRunning();
        explain(out, local, cluster, tools);
      } else {
        out.println("\nCleaning up. To keep the cluster and try it yourself, add --keep.");
      }
      return correct ? 0 : 1;
    } catch (IOException e) {
      spec.commandLine().getErr().println("forkline demo: " + e.getMessage());
      return 2;
    }
  }

  private static void explain(
      PrintWriter out, LocalCluster local, Cluster cluster, ToolProcess tools) {
    out.printf(
        """

        The cluster and the tools are still running.
          Console:      %3$s (its token is in %5$s)
          Run one:      %1$s run error-spike --dir %2$s --input '{"service": "svc-0"}'
          List them:    %1$s list --dir %2$s
          Stop it all:  %1$s down --dir %2$s; kill %4$d; rm -r %2$s
        """,
        quoted(local.launcher()),
        quoted(local.dir().toString()),
        cluster.apis().getFirst(),
        tools.process().pid(),
        local.dir().resolve("cluster.json"));
  }

  private static String quoted(String word) {
    return word.matches("[\\w./-]+") ? word : "'" + word.replace("'", "'\\''") + "'";
  }
}
