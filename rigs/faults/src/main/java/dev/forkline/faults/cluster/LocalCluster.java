package dev.forkline.faults.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.faults.clients.Api;
import dev.forkline.faults.record.Json;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A cluster that this run started with {@code forkline up}. */
public final class LocalCluster implements AutoCloseable {

  private static final long FIRST_GROUP = 61_000;

  private final Path directory;
  private final Setup setup;
  private final Map<Node, Volume> volumes = new HashMap<>();
  private final List<Node> nodes = new CopyOnWriteArrayList<>();
  private final List<Node> pooled = new CopyOnWriteArrayList<>();
  private final Set<String> retired = ConcurrentHashMap.newKeySet();
  private final Thread cleanup = new Thread(this::killAll);
  private volatile String launcher;
  private String token = "";

  public LocalCluster(String launcher, Path directory, Setup setup) {
    this.launcher = launcher;
    this.directory = directory;
    this.setup = setup;
    Runtime.getRuntime().addShutdownHook(cleanup);
  }

  public void found(int workers, int port, String... options) {
    up(
        Stream.concat(
                Stream.of(
                    "--coordinators=" + setup.coordinators(),
                    "--replicas=" + setup.replicas(),
                    "--workers=" + workers,
                    "--port=" + port),
                Stream.concat(
                    Stream.of("--shards=" + setup.shards()).filter(_ -> setup.shards() > 0),
                    Stream.of(options)))
            .toArray(String[]::new));
    boolean disks = setup.needs().contains(FaultKind.Need.DISKS);
    if (disks || startsItsOwn() || !setup.history().isZero()) {
      killAll();
      if (!setup.history().isZero()) {
        coordinators()
            .forEach(node -> configure(node, "history", setup.history().toSeconds() + "s"));
      }
      if (setup.hasRegions() && setup.replicas() == 5) {
        nodes.forEach(node -> nameRegion(node, true));
      }
      if (disks) {
        coordinators().forEach(this::moveToVolume);
      }
      if (setup.tls()) {
        nodes.forEach(this::certify);
      }
      startAll();
    }
  }

  /** Starts a pool's workers, which faults strike like any other. */
  public void addPool(String poolToken, int workers, JsonNode commands) throws IOException {
    for (int i = 0; i < workers; i++) {
      var description = Json.object().put("id", "p" + i).put("role", "worker");
      Node node = add(description);
      description.put("token", poolToken).putArray("allow").add("*");
      description.set("commands", commands);
      apis().forEach(description.putArray("connect")::add);
      if (setup.tls()) {
        description.putObject("tls").put("ca", ca().toString());
      }
      Files.writeString(config(node), description.toString());
      node.launchWith(List.of(launcher, "node", config(node).toString()));
      pooled.add(node);
      node.start();
    }
  }

  private void moveToVolume(Node node) {
    var volume = new Volume(directory.resolve("disks").resolve(node.id()));
    Shell.run("mv", node.data().toString(), volume.data().toString());
    volume.sync();
    configure(node, "data", volume.data().toString());
    node.describe("data", volume.data().toString());
    volumes.put(node, volume);
  }

  private void certify(Node node) {
    Shell.run(
        launcher,
        "certs",
        "--out=" + configs(),
        node.id(),
        node.isCoordinator() ? "127.0.0.1" : "--worker");
    configure(node, "tls", "{ca: ca.pem, cert: %1$s.pem, key: %1$s.key}".formatted(node.id()));
    if (node.isCoordinator()) {
      node.describe("api", node.api().replace("http:", "https:"));
    }
  }

  /** Gives a node its region from its next start on, or takes that back for an older release. */
  void nameRegion(Node node, boolean named) {
    Region region = Region.of(node);
    configure(node, "region", named ? region.word() : null);
    if (node.isCoordinator()) {
      configure(node, "witness", named && region == Region.WITNESS ? "true" : null);
      configure(node, "replace_after", Region.REPLACE_AFTER.toSeconds() + "s");
    }
  }

  public Path configs() {
    return directory.resolve("config");
  }

  Path config(Node node) {
    return configs().resolve(node.id() + ".yaml");
  }

  String launcher() {
    return launcher;
  }

  /** For the commands that are run from now on. */
  void launchWith(String next) {
    launcher = next;
  }

  private void configure(Node node, String field, @Nullable String value) {
    Path config = config(node);
    try {
      var lines = new ArrayList<>(Files.readAllLines(config));
      lines.removeIf(line -> line.startsWith(field + ":"));
      if (value != null) {
        lines.add(field + ": " + value);
      }
      Files.write(config, lines);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * {@code up} cannot with TLS. And nodes that it starts cannot be cut off until they have
   * restarted.
   */
  private boolean startsItsOwn() {
    return setup.tls()
        || setup.hasRegions()
        || (setup.growing() && setup.needs().contains(FaultKind.Need.PARTITIONS));
  }

  /** Starts a cluster that is down. */
  void startAll() {
    if (startsItsOwn()) {
      members().forEach(Node::start);
    } else {
      up();
    }
  }

  public Api connect() throws IOException {
    return new Api(this::apis, token, setup.tls() ? ca() : null);
  }

  private Path ca() {
    return configs().resolve("ca.pem");
  }

  Setup setup() {
    return setup;
  }

  /** The founders have one each, if the run has faults of disks. */
  Map<Node, Volume> volumes() {
    return volumes;
  }

  public Path logs() {
    return directory.resolve("logs");
  }

  private List<String> apis() {
    return coordinators().stream().map(Node::api).toList();
  }

  public void backUp(Path file) {
    var command = new ArrayList<>(List.of(launcher, "backup", file.toString()));
    command.addAll(
        setup.tls()
            ? List.of(
                "--address=" + String.join(",", apis()),
                "--ca=" + ca(),
                "--token-file=" + ca().resolveSibling("token"))
            : List.of("--dir=" + directory));
    Shell.run(command.toArray(String[]::new));
  }

  void up(String... options) {
    try {
      Shell.run(
          Stream.concat(Stream.of(launcher, "up", "--dir=" + directory), Stream.of(options))
              .toArray(String[]::new));
    } finally {
      adoptNodes();
    }
    pooled.stream().filter(node -> !node.isRunning()).forEach(Node::start);
  }

  private void adoptNodes() {
    Path file = directory.resolve("cluster.json");
    if (!Files.exists(file)) {
      return;
    }
    try {
      JsonNode cluster = Json.parse(Files.readString(file));
      token = cluster.path("token").asText();
      cluster.path("nodes").forEach(this::adopt);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Node add(JsonNode description) {
    var group =
        setup.needs().contains(FaultKind.Need.PARTITIONS)
            ? OptionalLong.of(FIRST_GROUP + nodes.size())
            : OptionalLong.empty();
    nodes.add(new Node(description, logs(), group));
    return nodes.getLast();
  }

  private void adopt(JsonNode description) {
    Node node = find(description.path("id").asText()).orElseGet(() -> add(description));
    node.adopt(description.path("pid").asLong());
    if (retired.contains(node.id())) {
      node.kill(); // `up` starts a removed coordinator too.
    }
  }

  Optional<Node> find(String id) {
    return nodes.stream().filter(node -> node.id().equals(id)).findFirst();
  }

  /** The nodes that should be running. */
  List<Node> members() {
    return nodes.stream().filter(node -> !retired.contains(node.id())).toList();
  }

  List<Node> coordinators() {
    return members().stream().filter(Node::isCoordinator).toList();
  }

  List<Node> workers() {
    return members().stream().filter(node -> !node.isCoordinator()).toList();
  }

  void retire(Node node) {
    retired.add(node.id());
    node.terminate();
  }

  void recall(Node node) {
    node.start();
    retired.remove(node.id());
  }

  void killAll() {
    nodes.forEach(Node::strike);
    nodes.forEach(Node::kill);
  }

  @Override
  public void close() {
    killAll();
    Runtime.getRuntime().removeShutdownHook(cleanup);
  }
}
