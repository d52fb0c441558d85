package dev.forkline.e2e.rig;

import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.testkit.FreePorts;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** A cluster of {@code forkline up}, known only through its cluster.json. */
public final class LocalCluster implements AutoCloseable {
  private static final int PORTS = 20;

  private final Path directory;
  private final List<Object> options;
  private final int port;
  private List<Node> nodes = List.of();

  public LocalCluster(Path directory, int coordinators, int workers, Object... more) {
    this(FreePorts.inARow(PORTS), directory, coordinators, workers, more);
  }

  public LocalCluster(int port, Path directory, int coordinators, int workers, Object... more) {
    this.port = port;
    this.directory = directory;
    options = new ArrayList<>(List.of(more));
    options.addAll(List.of("--coordinators", coordinators, "--workers", workers, "--port", port));
  }

  public void up() {
    up(Command.LAUNCHER);
  }

  /** With the bin/forkline of any release. */
  public void up(Path launcher) {
    var words = new ArrayList<Object>(List.of(launcher, "up", "--dir", directory));
    words.addAll(options);
    Command up = Command.run(words.toArray());
    NodeLogs.afterUp(directory, up.printed());
    up.exits(0);
    nodes = file().path("nodes").valueStream().map(entry -> new Node(entry, directory)).toList();
  }

  public void down() {
    forkline("down").exits(0);
  }

  public Command forkline(String command, Object... words) {
    var all = new ArrayList<Object>(List.of(command, "--dir", directory));
    all.addAll(List.of(words));
    return Command.forkline(all.toArray());
  }

  public Path directory() {
    return directory;
  }

  public int port() {
    return port;
  }

  public JsonNode file() {
    try {
      return Terse.strict(Files.readString(directory.resolve("cluster.json")));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public String token() {
    return file().path("token").asText();
  }

  public List<Node> nodes() {
    return nodes;
  }

  public List<Node> coordinators() {
    return nodes.stream().filter(node -> node.role().equals("coordinator")).toList();
  }

  public List<Node> workers() {
    return nodes.stream().filter(node -> node.role().equals("worker")).toList();
  }

  /** A client that asks the coordinators in turn. */
  public Api api() {
    return new Api(coordinators().stream().map(Node::api).toList(), token());
  }

  public Api api(Node node) {
    return new Api(List.of(node.api()), token());
  }

  public void awaitReady() {
    for (Node node : coordinators()) {
      api(node).ask("GET", "/readyz", "").is(200);
    }
  }

  @Override
  public void close() {
    try {
      nodes.forEach(Node::kill);
    } finally {
      forkline("down"); // For the nodes of an `up` that failed half-way.
    }
  }
}
