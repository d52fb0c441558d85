package dev.forkline.e2e.format;

import static dev.forkline.e2e.rig.Patience.await;
import static dev.forkline.e2e.rig.Terse.strict;

import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.e2e.rig.Command;
import dev.forkline.e2e.rig.LocalCluster;
import dev.forkline.e2e.rig.ToolServer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** The files of one stored format. */
record Fixture(Path directory) {
  static final Path ALL = Path.of("src/test/resources/formats").toAbsolutePath();

  /** The data holds its coordinator's address, and that of each write's tool. */
  private static final int TOOL_PORT = 24_980;

  private static final int CLUSTER_PORT = TOOL_PORT + 1;

  static List<Fixture> all() throws IOException {
    try (Stream<Path> directories = Files.list(ALL)) {
      return directories.sorted().map(Fixture::new).toList();
    }
  }

  /** Waits for any other run of these tests on this machine. */
  static ToolServer serveTools() {
    return await("port " + TOOL_PORT + " is free")
        .ignoreExceptionsInstanceOf(UncheckedIOException.class)
        .until(() -> new ToolServer(TOOL_PORT), Objects::nonNull);
  }

  static LocalCluster clusterIn(Path directory) {
    return new LocalCluster(CLUSTER_PORT, directory, 1, 1, "--shards", 1, "--replicas", 1);
  }

  /** A cluster's config and data. {@code form} is "log" or "snapshot". */
  Path archive(String form) {
    return directory.resolve(form + ".tar.gz");
  }

  int format() {
    return Integer.parseInt(directory.getFileName().toString());
  }

  /** Names, one a line: what is "stored", what is "sent", or the "carriers" that send it. */
  Path list(String name) {
    return directory.resolve(name + ".txt");
  }

  Path backup() {
    return directory.resolve("backup.zip");
  }

  /** What clients and tools had seen when the data was taken. */
  Path seenFile() {
    return directory.resolve("seen.json");
  }

  JsonNode seen() throws IOException {
    return strict(Files.readString(seenFile()));
  }

  /** Unpacks an archive into a cluster's directory. */
  void unpack(String form, LocalCluster cluster) throws IOException {
    Files.createDirectories(cluster.directory());
    Command.run("tar", "-xzf", archive(form), "-C", cluster.directory()).exits(0);
  }

  @Override
  public String toString() {
    return "format " + format();
  }
}
