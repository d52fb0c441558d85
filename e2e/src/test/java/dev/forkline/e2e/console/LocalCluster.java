package dev.forkline.e2e.console;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.client.Cluster;
import dev.forkline.runbook.Json;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Three coordinators and a worker, each a process. */
final class LocalCluster {
  private static final int PORTS = 12;

  private final Path directory;

  LocalCluster(Path directory) {
    this.directory = directory;
  }

  /** Starts whichever nodes are not running. */
  void up() throws Exception {
    // Below the ports that the system hands to clients.
    int port =
        ThreadLocalRandom.current()
            .ints(1000, 24_000, 32_000)
            .filter(first -> IntStream.range(first, first + PORTS).allMatch(LocalCluster::isFree))
            .findFirst()
            .orElseThrow();
    forkline("up", "--coordinators=3", "--workers=1", "--shards=3", "--port=" + port);
  }

  void down() throws Exception {
    forkline("down");
  }

  void kill(int node) throws IOException {
    long pid = file().path("nodes").path(node).path("pid").asLong();
    ProcessHandle.of(pid).orElseThrow().destroyForcibly();
  }

  String token() throws IOException {
    return file().path("token").asText();
  }

  String address(int node) throws IOException {
    return file().path("nodes").path(node).path("api").asText();
  }

  Cluster client() throws IOException {
    return Cluster.at(List.of(URI.create(address(0)), URI.create(address(1))), token());
  }

  private JsonNode file() throws IOException {
    return Json.parse(Files.readString(directory.resolve("cluster.json"))).tree();
  }

  private void forkline(String... words) throws Exception {
    List<String> command =
        Stream.of(List.of("../bin/forkline"), List.of(words), List.of("--dir=" + directory))
            .flatMap(List::stream)
            .toList();
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    String printed = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as(printed).isZero();
  }

  private static boolean isFree(int port) {
    try (var _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      return true;
    } catch (IOException e) {
      return false;
    }
  }
}
