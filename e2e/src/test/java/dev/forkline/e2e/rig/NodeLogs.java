package dev.forkline.e2e.rig;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.TestExecutionExceptionHandler;
import org.opentest4j.TestAbortedException;

/** Prints what the nodes know of a failure, before their directory goes. It serves every test. */
public final class NodeLogs implements TestExecutionExceptionHandler {
  private static final int LINES = 25;
  private static final int DUMP_SECONDS = 20;
  private static final Path JCMD = Path.of(System.getProperty("java.home"), "bin", "jcmd");
  private static final Set<Path> CLUSTERS = ConcurrentHashMap.newKeySet();

  /** Call this with what each {@code up} has printed. A node that hangs logs nothing. */
  public static void afterUp(Path cluster, String printed) {
    CLUSTERS.add(cluster);
    if (printed.contains("The cluster is not ready")) {
      ProcessHandle.allProcesses()
          .filter(process -> runsIn(cluster, process))
          .forEach(process -> printThreads(process, cluster.resolve(process.pid() + ".threads")));
      printEnds(cluster);
    }
  }

  @Override
  public void handleTestExecutionException(ExtensionContext context, Throwable failure)
      throws Throwable {
    if (!(failure instanceof TestAbortedException)) {
      CLUSTERS.forEach(NodeLogs::printEnds);
    }
    throw failure;
  }

  private static boolean runsIn(Path cluster, ProcessHandle process) {
    return process.info().commandLine().orElse("").contains(" -Dforkline.node=" + cluster + "/");
  }

  private static void printThreads(ProcessHandle node, Path file) {
    System.out.println("---- " + node.info());
    try {
      Process dump =
          new ProcessBuilder(JCMD.toString(), "" + node.pid(), "Thread.print")
              .redirectErrorStream(true)
              .redirectOutput(file.toFile())
              .start();
      if (!dump.waitFor(DUMP_SECONDS, SECONDS)) {
        dump.destroyForcibly();
      }
      System.out.println(text(file));
    } catch (IOException e) {
      System.out.println("It has no threads to show: " + e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private static void printEnds(Path cluster) {
    for (Path folder : Stream.of(cluster.resolve("logs"), cluster).filter(Files::exists).toList()) {
      try (var logs = Files.newDirectoryStream(folder, "*.log")) {
        for (Path log : logs) {
          List<String> lines = text(log).lines().toList();
          List<String> end = lines.subList(Math.max(0, lines.size() - LINES), lines.size());
          System.out.println("---- The end of " + log + "\n" + String.join("\n", end));
        }
      } catch (IOException e) {
        System.out.println("The logs cannot be read: " + e);
      }
    }
  }

  /** A log may end in the middle of a character. */
  private static String text(Path file) throws IOException {
    return new String(Files.readAllBytes(file), UTF_8);
  }
}
