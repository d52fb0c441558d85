package dev.forkline.faults.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.faults.record.Json;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;

/** A cluster that this run started with {@code forkline up}. */
public final class LocalCluster implements AutoCloseable {
  static final int FOUNDERS = 3;
  private static final long FIRST_GROUP = 61_000;

  private final String launcher;
  private final Path directory;
  private final boolean partitionable;
  private final List<Node> nodes = new CopyOnWriteArrayList<>();
  private final Set<String> retired = ConcurrentHashMap.newKeySet();
  private final Thread cleanup = new Thread(this::killAll);
  private String token = "";

  public LocalCluster(String launcher, Path directory, boolean partitionable) {
    this.launcher = launcher;
    this.directory = directory;
    this.partitionable = partitionable;
    Runtime.getRuntime().addShutdownHook(cleanup);
  }

  public void found(int workers, int port, String... options) {
    up(
        Stream.concat(
                Stream.of("--coordinators=" + FOUNDERS, "--workers=" + workers, "--port=" + port),
                Stream.of(options))
            .toArray(String[]::new));
  }

  public String token() {
    return token;
  }

  public Path logs() {
    return directory.resolve("logs");
  }

  public List<String> apis() {
    return coordinators().stream().map(Node::api).toList();
  }

  public void backUp(Path file) {
    Shell.run(launcher, "backup", "--dir=" + directory, file.toString());
  }

  void up(String... options) {
    try {
      Shell.run(
          Stream.concat(Stream.of(launcher, "up", "--dir=" + directory), Stream.of(options))
              .toArray(String[]::new));
    } finally {
      adoptNodes();
    }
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

  private void adopt(JsonNode description) {
    Node node =
        find(description.path("id").asText())
            .orElseGet(
                () -> {
                  var group =
                      partitionable
                          ? OptionalLong.of(FIRST_GROUP + nodes.size())
                          : OptionalLong.empty();
                  nodes.add(new Node(description, logs(), group));
                  return nodes.getLast();
                });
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
