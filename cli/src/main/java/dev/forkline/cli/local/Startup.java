package dev.forkline.cli.local;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.cli.node.NodeJvm;
import dev.forkline.client.Cluster;
import dev.forkline.client.ForklineException;
import dev.forkline.client.Request;
import dev.forkline.transport.Address;
import dev.forkline.transport.ClusterTokens;
import dev.forkline.transport.config.LogFile;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Starts the nodes that are not running, and waits until the cluster takes workflows. */
final class Startup {
  /** Hundreds of JVMs that start at once would starve the coordinators into elections. */
  private static final int WORKERS_STARTING_AT_ONCE =
      Math.max(4, Runtime.getRuntime().availableProcessors());

  private static final int LOG_TAIL_BYTES = 1500;
  private static final Duration BALANCING_PATIENCE = Duration.ofSeconds(6);

  private final Path root;
  private final List<LocalNode> nodes;
  private final Function<LocalNode, List<String>> flags;
  private final Map<LocalNode, ProcessHandle> processes = new HashMap<>();
  private final Set<LocalNode> startedHere = new HashSet<>();
  private final Set<String> joined = new HashSet<>();
  private final WorkerEnrolment enrolment;

  Startup(Path root, List<LocalNode> nodes, Function<LocalNode, List<String>> flags) {
    this.root = root;
    this.nodes = nodes;
    this.flags = flags;
    enrolment = new WorkerEnrolment(root, nodes, startedHere::remove);
  }

  /**
   * Leaves running whatever it started, also when it fails, and lists it in cluster.json.
   *
   * @param patience how long to wait with no further worker joining
   */
  void run(Duration patience) throws IOException, InterruptedException {
    List<Processes.Running> running = Processes.nodes();
    for (LocalNode node : nodes) {
      running.stream()
          .filter(each -> each.runs(node.file()))
          .forEach(each -> processes.put(node, each.process()));
    }
    List<URI> apis =
        nodes.stream().map(LocalNode::api).filter(Objects::nonNull).map(URI::create).toList();
    String token = new ClusterTokens(nodes.getFirst().config().token()).presented();
    List<Cluster> views =
        apis.stream().map(api -> new Cluster(List.of(api), token, Duration.ZERO, null)).toList();
    // Any one of them may have been removed from the cluster.
    try (var any = new Cluster(apis, token, Duration.ZERO, null)) {
      await(views, any, patience);
      awaitBalance(views.getFirst());
    } finally {
      views.forEach(Cluster::close);
      new ClusterFile(
              token, nodes.stream().filter(processes::containsKey).map(this::entry).toList())
          .write(root);
    }
  }

  private void await(List<Cluster> views, Cluster any, Duration patience)
      throws IOException, InterruptedException {
    long progressAt = System.nanoTime();
    while (true) {
      startMissing();
      int joinedBefore = joined.size();
      String unenrolled = enrolment.advance(any);
      String obstacle = obstacle(views, unenrolled);
      if (obstacle == null) {
        return;
      }
      if (joined.size() > joinedBefore) {
        progressAt = System.nanoTime();
      } else if (System.nanoTime() - progressAt > patience.toNanos()) {
        throw new IOException(
            "The cluster is not ready: %s\nIts nodes are still running. Their logs are in %s."
                .formatted(obstacle, root.resolve("logs")));
      }
      Thread.sleep(100);
    }
  }

  /**
   * An idle cluster spreads its leaders in a moment. A busy one takes its time, and each move may
   * repeat a read, so the first workflows are better off after it.
   */
  private static void awaitBalance(Cluster view) throws InterruptedException {
    long deadline = System.nanoTime() + BALANCING_PATIENCE.toNanos();
    while (!isBalanced(view) && System.nanoTime() - deadline < 0) {
      Thread.sleep(100);
    }
  }

  private static boolean isBalanced(Cluster view) throws InterruptedException {
    try {
      return view.send(Request.to("cluster")).path("balanced").asBoolean();
    } catch (ForklineException e) {
      return false;
    }
  }

  private void startMissing() throws IOException {
    long starting =
        startedHere.stream().filter(n -> n.workers() > 0 && !joined.contains(n.id())).count();
    for (LocalNode node : nodes) {
      ProcessHandle process = processes.get(node);
      if (startedHere.contains(node)) {
        if (process != null && !process.isAlive()) {
          throw new IOException(
              "%s stopped while starting. The end of %s:\n%s\n`forkline down` stops the rest."
                  .formatted(node.id(), node.log(), tail(node.log())));
        }
      } else if ((process == null || !Processes.isRunning(process))
          && (node.workers() == 0
              || (enrolment.allowsStarting(node) && starting++ < WORKERS_STARTING_AT_ONCE))) {
        Ports.awaitFree(node.ports().stream().map(Address::port).toList());
        processes.put(node, Processes.start(node, command(node)));
        startedHere.add(node);
        joined.remove(node.id());
      }
    }
  }

  /** What the cluster still lacks in some coordinator's eyes, or null. */
  private @Nullable String obstacle(List<Cluster> views, @Nullable String unenrolled)
      throws InterruptedException {
    String obstacle = null;
    for (Cluster view : views) {
      try {
        JsonNode cluster = view.send(Request.to("cluster"));
        Set<String> linked =
            cluster.path("workers").findValuesAsText("id").stream()
                .map(id -> id.replaceAll("\\.[0-9]+$", ""))
                .collect(Collectors.toSet());
        joined.addAll(linked);
        obstacle = obstacle != null ? obstacle : obstacle(cluster, unenrolled);
        if (obstacle != null) {
          break;
        }
      } catch (ForklineException e) {
        return e.getMessage();
      }
    }
    return obstacle;
  }

  private @Nullable String obstacle(JsonNode cluster, @Nullable String unenrolled) {
    for (JsonNode coordinator : cluster.path("coordinators")) {
      String state = coordinator.path("state").asText();
      if (!state.equals("ready")) {
        return coordinator.path("id").asText()
            + ": "
            + coordinator.path("waiting_for").asText(state);
      }
    }
    JsonNode shards = cluster.path("shards");
    if (shards.isEmpty() || !shards.valueStream().allMatch(shard -> shard.hasNonNull("leader"))) {
      return "not every shard has a leader.";
    }
    if (unenrolled != null) {
      return unenrolled;
    }
    int wanted = nodes.stream().mapToInt(LocalNode::workers).sum();
    int linked = cluster.path("workers").size();
    return linked < wanted || processes.size() < nodes.size()
        ? "%d of %d workers have joined.".formatted(linked, wanted)
        : null;
  }

  private List<String> command(LocalNode node) {
    var all = new ArrayList<>(flags.apply(node));
    all.add("-D" + LogFile.PROPERTY + "=" + node.log());
    return NodeJvm.command(node.config().role(), node.file(), all);
  }

  private ClusterFile.Node entry(LocalNode node) {
    var coordinator = node.coordinator();
    return new ClusterFile.Node(
        node.id(),
        node.config().role().name().toLowerCase(Locale.ROOT),
        Objects.requireNonNull(processes.get(node)).pid(),
        node.api(),
        coordinator == null ? null : coordinator.data().toString(),
        command(node));
  }

  private static String tail(Path log) throws IOException {
    try (var file = new RandomAccessFile(log.toFile(), "r")) {
      byte[] end = new byte[(int) Math.min(file.length(), LOG_TAIL_BYTES)];
      file.seek(file.length() - end.length);
      file.readFully(end);
      return new String(end, UTF_8).strip();
    }
  }
}
