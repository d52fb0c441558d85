package dev.forkline.cli.local;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** {@code cluster.json}: what clients and test rigs know of a local cluster. */
public record ClusterFile(String token, List<Node> nodes) {
  private static final String NAME = "cluster.json";
  private static final ObjectMapper JSON = new ObjectMapper();

  /** A process. Only a coordinator has {@code api} and {@code data}. */
  @JsonInclude(JsonInclude.Include.NON_NULL)
  public record Node(
      String id,
      String role,
      long pid,
      @Nullable String api,
      @Nullable String data,
      List<String> command) {}

  /** The file as a tree, which tolerates what a rig may have added, and is quicker to read. */
  public static JsonNode read(Path directory) throws IOException {
    Path file = directory.resolve(NAME);
    if (Files.notExists(file)) {
      throw new IOException(
          "%s holds no cluster. `forkline up --dir %s` starts one."
              .formatted(directory, directory));
    }
    return JSON.readTree(file.toFile());
  }

  /** The coordinators' addresses in what {@link #read} gave. */
  public static List<URI> apis(JsonNode file) {
    return file.path("nodes").findValuesAsText("api").stream().map(URI::create).toList();
  }

  void write(Path directory) throws IOException {
    ClusterDirectory.writePrivately(
        directory.resolve(NAME), JSON.writerWithDefaultPrettyPrinter().writeValueAsString(this));
  }

  @Override
  public String toString() {
    return nodes.toString(); // Leaves the token out.
  }
}
