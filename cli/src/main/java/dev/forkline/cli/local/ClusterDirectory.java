package dev.forkline.cli.local;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.forkline.cli.node.Founder;
import dev.forkline.coordinator.backup.BackupSource;
import dev.forkline.transport.config.NodeConfig;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The files of a local cluster. It is open to one command at a time.
 *
 * <pre>
 * config/c0.yaml, w0.yaml   a file for each node; the cluster exists once this directory does
 * config/token              the cluster's, for coordinators and clients
 * config/worker-token, config/secrets/
 * c0/                       a coordinator's data, which may be lost
 * logs/c0.log, w0.log
 * cluster.json              written again by each `up`
 * </pre>
 */
final class ClusterDirectory implements AutoCloseable {
  private static final int PORTS_EACH = 3;

  final Path root;
  private final FileChannel lock;

  /** Waits for any other command that works on the directory. */
  ClusterDirectory(Path directory) throws IOException {
    root = Files.createDirectories(directory).toRealPath();
    lock = FileChannel.open(root.resolve(".lock"), CREATE, WRITE);
    lock.lock();
  }

  static boolean holdsCluster(Path directory) {
    return Files.isDirectory(directory.resolve("config"));
  }

  /** Replaces a file in one step with one that only its owner can read. */
  static void writePrivately(Path file, String text) throws IOException {
    Path draft = Files.createTempFile(file.resolveSibling("."), ".draft", "");
    Files.move(Files.writeString(draft, text, WRITE, SYNC), file, ATOMIC_MOVE);
  }

  /** The only place where a local cluster is founded: empty data directories are never a reason. */
  void found(LocalClusterOptions shape, @Nullable BackupSource backup) throws IOException {
    Path draft = root.resolve("config.new");
    if (Files.exists(draft) || Files.exists(root.resolve("c0"))) {
      throw new IOException(
          root + " holds part of a cluster, but no config directory. Delete it, or use another.");
    }
    int coordinators = requireNonNullElse(shape.coordinators, 3);
    int port = requireNonNullElse(shape.port, 7400);
    Ports.awaitFree(IntStream.range(port, port + PORTS_EACH * coordinators).boxed().toList());
    Files.createDirectories(draft.resolve("secrets"));
    byte[] token = new byte[24];
    new SecureRandom().nextBytes(token);
    writePrivately(draft.resolve("token"), HexFormat.of().formatHex(token) + "\n");
    describe(draft, List.of(), shape, port, coordinators, requireNonNullElse(shape.workers, 2));
    try {
      var founders = nodes(draft).stream().limit(coordinators).map(LocalNode::config).toList();
      if (backup == null) {
        Founder.found(founders);
      } else {
        Founder.restore(founders, backup);
      }
    } catch (IOException e) {
      throw new IOException(e.getMessage() + "\nDelete " + root + " before you try again.", e);
    }
    Files.move(draft, root.resolve("config"), ATOMIC_MOVE);
  }

  /** Adds the nodes that the shape has and the cluster lacks. They join when they start. */
  void grow(LocalClusterOptions shape) throws IOException, InterruptedException {
    List<LocalNode> nodes = nodes();
    int coordinators = requireNonNullElse(shape.coordinators, 0);
    LocalNode founder = nodes.getFirst();
    // The config of c0 may have been deleted, along with its node.
    int number = Integer.parseInt(founder.file().getFileName().toString().replaceAll("\\D", ""));
    int port = requireNonNull(founder.coordinator()).api().port() - PORTS_EACH * number;
    if (coordinators > 1 && founder.config().coordinators().size() == 1) {
      // A founder's first peers must be in the config that it started with.
      Processes.stop(Processes.running(List.of(founder.file())), Processes.COORDINATOR_GRACE);
    }
    describe(
        root.resolve("config"),
        nodes,
        shape,
        port,
        coordinators,
        requireNonNullElse(shape.workers, 0));
  }

  /** Coordinators first, each role by number. */
  List<LocalNode> nodes() throws IOException {
    return nodes(root.resolve("config"));
  }

  /** The config files, without reading them: a broken one must not keep its node from stopping. */
  List<Path> configs() throws IOException {
    return configs(root.resolve("config"));
  }

  private List<LocalNode> nodes(Path directory) throws IOException {
    Path logs = Files.createDirectories(root.resolve("logs"));
    return configs(directory).stream()
        .map(
            file -> {
              // The workers' token is made only once the coordinators run.
              boolean worker = file.getFileName().toString().startsWith("w");
              NodeConfig config = worker ? NodeConfig.readRemote(file) : NodeConfig.read(file);
              if (config.tls() != null) {
                throw new IllegalArgumentException(
                    file
                        + " has tls, which `up` does not speak. Remove it, or use `forkline node`.");
              }
              return new LocalNode(file, config, logs.resolve(config.id() + ".log"));
            })
        .toList();
  }

  private static List<Path> configs(Path directory) throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files
          .map(file -> file.getFileName().toString())
          .filter(name -> name.matches("[cw][0-9]+\\.yaml"))
          .sorted(
              Comparator.comparing((String name) -> name.charAt(0))
                  .thenComparing(String::length)
                  .thenComparing(Comparator.naturalOrder()))
          .map(directory::resolve)
          .toList();
    }
  }

  private static void describe(
      Path directory,
      List<LocalNode> nodes,
      LocalClusterOptions shape,
      int port,
      int coordinators,
      int workers)
      throws IOException {
    int present = (int) nodes.stream().filter(node -> node.coordinator() != null).count();
    String seeds =
        IntStream.range(0, Math.max(present, coordinators))
            .mapToObj(i -> "\"127.0.0.1:" + (port + PORTS_EACH * i + 1) + "\"")
            .collect(Collectors.joining(", ", "coordinators: [", "]\n"));
    if (coordinators > present) {
      // Before the newcomers exist: a founder with an old disk must know whom to ask.
      for (LocalNode node : nodes) {
        String text = Files.readString(node.file());
        writePrivately(node.file(), text.replaceFirst("(?m)^coordinators: \\[.*]\\R", seeds));
      }
    }
    for (int i = 0, added = present; added < coordinators; i++) {
      int api = port + PORTS_EACH * i;
      String text =
          """
          role: coordinator
          api: "127.0.0.1:%d"
          listen: "127.0.0.1:%d"
          data: ../c%d
          shards: %d
          replicas: %d
          """
              .formatted(api, api + 1, i, shape.shards, shape.replicas);
      added += add(directory, "c" + i, text + seeds + "token_file: token\n") ? 1 : 0;
    }
    int missing = workers - nodes.stream().mapToInt(LocalNode::workers).sum();
    for (int i = 0; missing > 0; i++) {
      int count = Math.min(missing, shape.workersPerProcess);
      String text = "role: worker\ncount: " + count + "\nsecrets: secrets\n";
      missing -=
          add(directory, "w" + i, text + seeds + "token_file: " + WorkerEnrolment.FILE + "\n")
              ? count
              : 0;
    }
  }

  private static boolean add(Path directory, String id, String text) throws IOException {
    Path file = directory.resolve(id + ".yaml");
    if (Files.exists(file)) {
      return false;
    }
    writePrivately(file, "id: " + id + "\n" + text);
    return true;
  }

  @Override
  public void close() throws IOException {
    lock.close();
  }
}
