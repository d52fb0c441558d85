package dev.forkline.bench.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/** A cluster in a temporary directory, started and stopped through the launcher. */
public final class LocalCluster implements AutoCloseable {
  private final String launcher;
  private final Path dir;
  private boolean keepsFiles;

  public LocalCluster(Path parent) throws IOException {
    this(parent, ownLauncher());
  }

  public LocalCluster(Path parent, String launcher) throws IOException {
    this.launcher = launcher;
    dir = Files.createTempDirectory(Files.createDirectories(parent), "forkline-").toAbsolutePath();
  }

  private static String ownLauncher() throws IOException {
    var property = System.getProperty("forkline.launcher");
    if (property == null) {
      throw new IOException("cannot start a cluster: run this through bin/forkline");
    }
    return property;
  }

  public Path dir() {
    return dir;
  }

  public String launcher() {
    return launcher;
  }

  /**
   * Starts the nodes that are not running, with these flags added. Port 0 finds free ports.
   * Synchronized, so that Ctrl-C cannot stop nodes that are yet to start.
   */
  public synchronized Cluster up(int coordinators, int workers, int port, String... jvmFlags)
      throws IOException {
    var options =
        new ArrayList<>(List.of("--coordinators", "" + coordinators, "--workers", "" + workers));
    if (!Files.exists(dir.resolve("cluster.json"))) {
      int first = port == 0 ? freePorts(4 * (coordinators + workers)) : port;
      options.addAll(List.of("--port", "" + first));
    }
    launch("up", options, jvmFlags);
    return Cluster.in(dir);
  }

  public synchronized void down() throws IOException {
    launch("down", List.of());
  }

  /** Leaves the logs and the data for someone to look into. */
  public synchronized void keepFiles() {
    keepsFiles = true;
  }

  @Override
  public synchronized void close() throws IOException {
    if (Files.exists(dir.resolve("cluster.json"))) {
      down();
    }
    if (!keepsFiles) {
      try (var files = Files.walk(dir)) {
        for (var file : files.sorted(Comparator.reverseOrder()).toList()) {
          Files.delete(file);
        }
      }
    }
  }

  private void launch(String verb, List<String> options, String... jvmFlags) throws IOException {
    var command = new ArrayList<>(List.of(launcher, verb, "--dir", dir.toString()));
    command.addAll(options);
    // A file, not a pipe: nodes that inherit a pipe would keep it open after the launcher ends.
    var log = Files.createTempFile("forkline-" + verb, ".log");
    try {
      var builder = new ProcessBuilder(command).redirectErrorStream(true);
      for (var flag : jvmFlags) {
        builder.environment().merge("FORKLINE_JAVA_OPTS", flag, (given, _) -> flag + " " + given);
      }
      if (builder.redirectOutput(log.toFile()).start().onExit().join().exitValue() != 0) {
        throw new IOException(
            "`forkline " + verb + "` failed:\n" + new String(Files.readAllBytes(log), UTF_8));
      }
    } finally {
      Files.delete(log);
    }
  }

  /** The first of so many, below the range that the kernel gives to outgoing connections. */
  public static int freePorts(int count) throws IOException {
    return ThreadLocalRandom.current()
        .ints(100, 20_000, 30_000)
        .filter(first -> IntStream.range(first, first + count).allMatch(LocalCluster::isFree))
        .findFirst()
        .orElseThrow(() -> new IOException("found no free ports: choose some with --port"));
  }

  private static boolean isFree(int port) {
    try (var _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      return true;
    } catch (IOException e) {
      return false;
    }
  }
}
