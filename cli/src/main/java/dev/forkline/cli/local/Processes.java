package dev.forkline.cli.local;

import dev.forkline.cli.node.NodeJvm;
import java.io.File;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * Starts, finds and stops nodes' processes. A node is known by its command line, not by a recorded
 * pid: someone may have started it again by hand, and its old pid may now be a stranger's.
 */
final class Processes {
  /** Short: a coordinator that is killed loses nothing, and none is left to hand its shards to. */
  static final Duration COORDINATOR_GRACE = Duration.ofSeconds(2);

  private static final Path SETSID = Path.of("/usr/bin/setsid");

  private Processes() {}

  /** Starts a node that outlives this command and its terminal. */
  static ProcessHandle start(LocalNode node, List<String> command) throws IOException {
    var detached = new ArrayList<>(command);
    detached.addFirst(Files.isExecutable(SETSID) ? SETSID.toString() : "nohup"); // Both exec.
    var builder =
        new ProcessBuilder(detached)
            .directory(node.log().resolveSibling(".").toFile())
            .redirectInput(new File("/dev/null"))
            .redirectErrorStream(true)
            .redirectOutput(Redirect.appendTo(node.log().toFile()));
    builder.environment().putAll(NodeJvm.environment(node.config().role()));
    builder.environment().remove("FORKLINE_TOKEN"); // A client's, which no node needs.
    return builder.start().toHandle();
  }

  /** Every node on this machine, of whatever cluster, as of now. */
  static List<Running> nodes() {
    return ProcessHandle.allProcesses()
        .map(process -> new Running(process, process.info()))
        .filter(Running::isJava)
        .toList();
  }

  /** The processes of the nodes that have these config files. */
  static List<ProcessHandle> running(List<Path> configs) {
    return nodes().stream()
        .filter(each -> configs.stream().anyMatch(each::runs))
        .map(Running::process)
        .toList();
  }

  /** A JVM that may be a node. */
  record Running(ProcessHandle process, ProcessHandle.Info info) {
    /** The system hides the program of another user's process, but not its command line. */
    boolean isJava() {
      return info.command()
          .map(program -> program.matches(".*/java( \\(deleted\\))?"))
          .orElseGet(() -> info.commandLine().orElse("").matches("\\S*/java .*"));
    }

    boolean runs(Path config) {
      return info.commandLine().orElse("").contains(" " + NodeJvm.mark(config) + " ");
    }
  }

  /** A process that its parent has not collected counts as alive, but has no command line. */
  static boolean isRunning(ProcessHandle process) {
    return process.isAlive() && process.info().commandLine().isPresent();
  }

  /** How many had to be killed, and those that run even so. */
  record Stopping(int killed, List<ProcessHandle> survivors) {}

  /** Asks them to stop, and kills those that take too long. */
  static Stopping stop(List<ProcessHandle> processes, Duration grace) throws InterruptedException {
    processes.forEach(ProcessHandle::destroy);
    List<ProcessHandle> slow = awaitWhile(Processes::isRunning, processes, grace);
    // The system refuses to signal another user's process, and waiting would not change that.
    List<ProcessHandle> killed = slow.stream().filter(ProcessHandle::destroyForcibly).toList();
    awaitWhile(Processes::isRunning, killed, Duration.ofSeconds(30));
    // Ports and locks are freed a moment after the command line.
    awaitWhile(ProcessHandle::isAlive, processes, Duration.ofSeconds(2));
    return new Stopping(killed.size(), slow.stream().filter(Processes::isRunning).toList());
  }

  private static List<ProcessHandle> awaitWhile(
      Predicate<ProcessHandle> condition, List<ProcessHandle> processes, Duration limit)
      throws InterruptedException {
    long deadline = System.nanoTime() + limit.toNanos();
    List<ProcessHandle> left = processes.stream().filter(condition).toList();
    while (!left.isEmpty() && System.nanoTime() - deadline < 0) {
      Thread.sleep(50);
      left = left.stream().filter(condition).toList();
    }
    return left;
  }
}
