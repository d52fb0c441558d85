package dev.forkline.bench.cluster;

import static java.util.Objects.requireNonNull;

import dev.forkline.bench.workload.Documents;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Where a cluster is.
 *
 * @param nodes empty when its processes are not on this machine
 * @param dir its directory, if {@code up} started it here
 */
public record Cluster(List<String> apis, String token, List<Node> nodes, @Nullable Path dir) {
  public record Node(String role, long pid) {}

  /** Reads the {@code cluster.json} that {@code up} wrote. */
  public static Cluster in(Path dir) throws IOException {
    var file = dir.resolve("cluster.json");
    if (!Files.isRegularFile(file)) {
      throw new IOException(file + " does not exist. Start a cluster there with `forkline up`.");
    }
    var tree = Documents.JSON.readTree(file.toFile());
    var apis = new ArrayList<String>();
    var nodes = new ArrayList<Node>();
    for (var node : tree.path("nodes")) {
      nodes.add(new Node(node.path("role").asText(), node.path("pid").asLong()));
      if (node.hasNonNull("api")) {
        apis.add(node.path("api").asText());
      }
    }
    return new Cluster(apis, tree.path("token").asText(), nodes, dir);
  }

  /** Gives all its workers a secret. */
  public void putSecret(String namespace, String name, String value) throws IOException {
    if (dir == null) {
      throw new IOException("a secured workload gives the workers secrets, so it cannot use --api");
    }
    var secrets = Files.createDirectories(dir.resolve("config/secrets").resolve(namespace));
    Files.writeString(secrets.resolve(name), value);
  }

  /** The one that has used the most CPU, as {@code kill -9} would. Returns its process id. */
  public long killBusiestWorker() {
    var busiest =
        nodes.stream()
            .filter(node -> node.role().equals("worker"))
            .flatMap(node -> ProcessHandle.of(node.pid()).stream())
            // The id of one that has died may be another program's by now.
            .filter(
                process ->
                    process
                        .info()
                        .commandLine()
                        .orElse("")
                        .contains(requireNonNull(dir).toString()))
            .max(
                Comparator.comparing(
                    process -> process.info().totalCpuDuration().orElse(Duration.ZERO)))
            .orElseThrow();
    busiest.destroyForcibly();
    return busiest.pid();
  }

  public String describe() {
    long workers = nodes.stream().filter(node -> node.role().equals("worker")).count();
    return nodes.isEmpty()
        ? apis.size() + " API addresses"
        : (nodes.size() - workers) + " coordinators and " + workers + " worker processes";
  }

  // The token stays out of messages.
  @Override
  public String toString() {
    return describe();
  }
}
