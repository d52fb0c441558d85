package dev.forkline.cli.local;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import dev.forkline.client.Cluster;
import dev.forkline.client.ForklineException;
import dev.forkline.client.Request;
import dev.forkline.coordinator.catalog.Token;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Gives a local cluster's workers a token of their own. It asks at each start, since that token may
 * have been revoked, or be a backup's, or the directory be older than such tokens.
 */
final class WorkerEnrolment {
  static final String FILE = "worker-token";

  private static final String NAME = "up-workers";
  private static final Pattern FIELD = Pattern.compile("(?m)^token_file: token$");

  /** A worker that no coordinator lets in has nothing to drain. */
  private static final Duration GRACE = Duration.ofSeconds(5);

  private final Path file;
  private final List<LocalNode> workers;
  private final Consumer<LocalNode> onStopped;
  private boolean done;

  /** {@code onStopped} hears of each worker that must start again, for a new token. */
  WorkerEnrolment(Path root, List<LocalNode> nodes, Consumer<LocalNode> onStopped) {
    this.onStopped = onStopped;
    file = root.resolve("config").resolve(FILE);
    workers = nodes.stream().filter(node -> node.workers() > 0).toList();
    done = workers.isEmpty();
  }

  /** One that has had the token before need not wait to hear that it is still good. */
  boolean allowsStarting(LocalNode worker) throws IOException {
    return done || (Files.exists(file) && names(worker.file(), FILE));
  }

  /** Returns what it waits for, or null once it is done. */
  @Nullable String advance(Cluster cluster) throws IOException, InterruptedException {
    if (done) {
      return null;
    }
    try {
      JsonNode status = cluster.send(Request.to("cluster"));
      if (!status.hasNonNull("cluster_id")) {
        return "the coordinators have not formed a cluster.";
      }
      renew(cluster);
      giveWorkersTheirToken();
      done = true;
      return null;
    } catch (ForklineException e) {
      return "the workers have no token. " + e.getMessage();
    }
  }

  private void renew(Cluster cluster) throws IOException, InterruptedException {
    JsonNode known =
        cluster
            .sendForAll(Request.to("tokens"), "tokens")
            .path("tokens")
            .valueStream()
            .filter(token -> token.path("name").asText().equals(NAME) && token.has("sha256"))
            .findAny()
            .orElse(null);
    if (known != null) {
      if (!known.has("restored") && isInFile(known.path("sha256").asText())) {
        return;
      }
      cluster.send(Request.to("tokens", NAME).delete());
    }
    var wanted = JsonNodeFactory.instance.objectNode().put("name", NAME).put("role", "worker");
    String secret = cluster.send(Request.to("tokens").post(wanted)).path("token").asText();
    stopHolders();
    ClusterDirectory.writePrivately(file, secret + "\n");
  }

  private boolean isInFile(String hash) throws IOException {
    return Files.exists(file) && Token.hash(Files.readString(file).strip()).equals(hash);
  }

  /** A node reads its token only at its start. */
  private void stopHolders() throws IOException, InterruptedException {
    var holders = new ArrayList<Path>();
    for (LocalNode worker : workers) {
      if (names(worker.file(), FILE)) {
        holders.add(worker.file());
        onStopped.accept(worker);
      }
    }
    Processes.stop(Processes.running(holders), GRACE);
  }

  /** Leaves alone a config that names a file of its owner's. */
  private void giveWorkersTheirToken() throws IOException {
    for (LocalNode worker : workers) {
      Path config = worker.file();
      String text = Files.readString(config);
      String changed = FIELD.matcher(text).replaceFirst("token_file: " + FILE);
      if (!changed.equals(text)) {
        ClusterDirectory.writePrivately(config, changed);
      }
    }
  }

  private static boolean names(Path config, String tokenFile) throws IOException {
    return Files.readAllLines(config).contains("token_file: " + tokenFile);
  }
}
