package dev.forkline.cli.node;

import dev.forkline.transport.NodeRole;
import dev.forkline.worker.WorkerMain;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** The command line of a node's process. */
public final class NodeJvm {
  private static final String COORDINATOR_MAIN = "dev.forkline.api.CoordinatorMain";
  private static final List<String> COORDINATOR_FLAGS =
      List.of(
          "-Xms128m",
          "-XX:MaxRAMPercentage=50",
          "-XX:+UseCompressedOops", // That share stops near 31 GiB, as the cache needs.
          "-XX:+UseG1GC",
          "-XX:MaxGCPauseMillis=40",
          // Or a twentieth of a large heap would be young, however long it took to collect.
          "-XX:+UnlockExperimentalVMOptions",
          "-XX:G1NewSizePercent=2",
          "-XX:+ExplicitGCInvokesConcurrent", // Admission asks for one when the heap looks full.
          // Left to itself, G1 lets garbage fill the heap to where admission stops guessing.
          "-XX:-G1UseAdaptiveIHOP",
          // What outlives one young collection belongs to a call, and would outlive the next too.
          "-XX:MaxTenuringThreshold=0",
          // The more calls begin and end between two collections, the fewer are copied.
          "-XX:GCTimeRatio=19",
          // A workflow dirties the same cards at each step. One scan, in the pause, is enough.
          "-XX:+UnlockDiagnosticVMOptions",
          "-XX:-G1UseConcRefinement",
          "-XX:+UseCompactObjectHeaders",
          // The work is spread over much code. Less inlining gets it compiled in half the time.
          "-XX:FreqInlineSize=100",
          "-XX:InlineSmallCode=1000",
          "-XX:+PerfDisableSharedMem", // Or a busy disk stalls each collection.
          "-XX:+ExitOnOutOfMemoryError",
          "--enable-native-access=ALL-UNNAMED",
          "--sun-misc-unsafe-memory-access=allow",
          "-Dio.netty.leakDetection.level=disabled");

  /** A step touches memory all over the heap. With small pages, it costs a quarter more. */
  private static final List<String> LINUX_FLAGS =
      System.getProperty("os.name").equals("Linux")
          ? List.of("-XX:+UseTransparentHugePages")
          : List.of();

  /**
   * Much runs only once a round or a workflow, and would wait minutes to be optimised. On few
   * cores, the added compiling delays calls, and so holds guessing back.
   */
  private static final List<String> ROOMY_FLAGS =
      Runtime.getRuntime().availableProcessors() >= 8
          ? List.of("-XX:CompileThresholdScaling=0.25")
          : List.of();

  private NodeJvm() {}

  /**
   * Runs the node from any directory.
   *
   * @param config a real path
   * @param flags they override the role's own, and FORKLINE_JAVA_OPTS overrides them
   */
  public static List<String> command(NodeRole role, Path config, List<String> flags) {
    var command = new ArrayList<String>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.add(mark(config));
    command.addAll(role == NodeRole.WORKER ? WorkerMain.JVM_FLAGS : COORDINATOR_FLAGS);
    command.addAll(LINUX_FLAGS);
    command.addAll(role == NodeRole.WORKER ? List.of() : ROOMY_FLAGS);
    command.add("-Djava.library.path=" + libraries());
    command.addAll(cache().flags(role));
    command.addAll(flags);
    Arrays.stream(System.getenv().getOrDefault("FORKLINE_JAVA_OPTS", "").split("\\s+"))
        .filter(flag -> !flag.isEmpty())
        .forEach(command::add);
    command.addAll(List.of("-cp", classPath(role)));
    command.add(role == NodeRole.WORKER ? WorkerMain.class.getName() : COORDINATOR_MAIN);
    command.add(config.toString());
    return command;
  }

  /** Variables that make the process smaller or faster. It runs without them too. */
  public static Map<String, String> environment(NodeRole role) {
    return role == NodeRole.WORKER
        ? WorkerMain.ENVIRONMENT
        : Map.of("MALLOC_ARENA_MAX", "4", "GLIBC_TUNABLES", "glibc.malloc.hugetlb=1");
  }

  /** The argument by which a node's process is found. It comes first: systems cut long lists. */
  public static String mark(Path config) {
    return "-Dforkline.node=" + config;
  }

  public static AotCache cache() {
    return new AotCache(libraries());
  }

  /** The native libraries lie beside the jars. */
  private static Path libraries() {
    return Path.of(nodeClassPath().getFirst()).toAbsolutePath().resolveSibling("");
  }

  /** The launcher names one without the rigs, which the command's own has too. */
  private static List<String> nodeClassPath() {
    String path =
        System.getProperty("forkline.node.classpath", System.getProperty("java.class.path"));
    return List.of(path.split(File.pathSeparator));
  }

  private static String classPath(NodeRole role) {
    var entries = new ArrayList<>(nodeClassPath());
    // A predictor of one's own can use what only its author knows, such as a service catalogue. It
    // is off, since it replaces the built-in one and runs on the shards' threads. Try it where
    // `forkline explain` shows answers that you could predict. See journal/switches.md.
    String predictor = System.getenv().getOrDefault("FORKLINE_PREDICTOR", "");
    if (role == NodeRole.COORDINATOR && !predictor.isEmpty()) {
      if (!Files.isRegularFile(Path.of(predictor))) {
        throw new IllegalArgumentException(
            "FORKLINE_PREDICTOR must name a jar, but there is no file " + predictor);
      }
      entries.add(predictor);
    }
    return entries.stream()
        .map(entry -> Path.of(entry).toAbsolutePath().toString())
        .collect(Collectors.joining(File.pathSeparator));
  }
}
