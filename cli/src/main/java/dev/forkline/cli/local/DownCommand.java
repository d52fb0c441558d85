package dev.forkline.cli.local;

import dev.forkline.cli.terminal.Exit;
import dev.forkline.cli.terminal.Terminal;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "down", description = "Stop a cluster that `up` started. Its data stays.")
public final class DownCommand implements Callable<Integer> {

  @Option(
      names = "--dir",
      required = true,
      paramLabel = "D",
      defaultValue = "${env:FORKLINE_DIR}",
      description = "The cluster's directory.")
  Path directory;

  @Option(
      names = "--timeout",
      defaultValue = "35s",
      paramLabel = "TIME",
      description = "How long workers get to finish their writes. Default: ${DEFAULT-VALUE}.")
  Duration timeout;

  @Mixin Terminal terminal;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (!ClusterDirectory.holdsCluster(directory)) {
      throw new IOException(directory + " holds no cluster.");
    }
    try (var files = new ClusterDirectory(directory)) {
      // Workers go first: they need the coordinators to record their last writes.
      List<ProcessHandle> workers = running(files, "w");
      Processes.Stopping first = Processes.stop(workers, timeout);
      if (first.killed() > 0) {
        terminal.note(
            first.killed() + " workers had to be killed. Their open writes may be in doubt.");
      }
      List<ProcessHandle> coordinators = running(files, "c");
      Processes.Stopping second = Processes.stop(coordinators, Processes.COORDINATOR_GRACE);
      List<Long> survivors =
          Stream.concat(first.survivors().stream(), second.survivors().stream())
              .map(ProcessHandle::pid)
              .toList();
      if (!survivors.isEmpty()) {
        throw new IOException(
            "Processes %s are still running. They may be another user's, or stuck on a disk."
                .formatted(survivors));
      }
      terminal.line("Stopped " + (workers.size() + coordinators.size()) + " processes.");
    }
    return Exit.OK;
  }

  private static List<ProcessHandle> running(ClusterDirectory files, String initial)
      throws IOException {
    List<Path> configs =
        files.configs().stream()
            .filter(file -> file.getFileName().toString().startsWith(initial))
            .toList();
    return Processes.running(configs);
  }
}
