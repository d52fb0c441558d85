package dev.forkline.e2e.integration;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.client.Cluster;
import dev.forkline.client.Workflows;
import dev.forkline.e2e.rig.NodeLogs;
import dev.forkline.runbook.Json;
import dev.forkline.testkit.FreePorts;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Three coordinators and two workers from {@code forkline up}. */
final class Site {
  private static final Pattern URL = Pattern.compile("(?m)^url: .*$");

  final Path directory;
  final List<URI> apis;
  final String token;
  final Cluster cluster;
  final Workflows workflows;
  private final Machine machine;

  /** {@code options} are further ones of the first {@code up}. */
  Site(Machine machine, Object... options) throws IOException, InterruptedException {
    this.machine = machine;
    directory = machine.directory.resolve("cluster");
    machine.<AutoCloseable>own(() -> forkline("down"));
    Stream<Object> shape =
        Stream.of("--coordinators", 3, "--workers", 2, "--port", FreePorts.inARow(20));
    up(Stream.concat(shape, Stream.of(options)).toArray());
    JsonNode file = Json.parse(Files.readString(directory.resolve("cluster.json"))).tree();
    token = file.path("token").asText();
    apis = file.findValuesAsText("api").stream().map(URI::create).toList();
    cluster = machine.own(Cluster.at(apis, token));
    workflows = cluster.workflows("default");
  }

  void up(Object... options) throws IOException, InterruptedException {
    Machine.Result up = forkline(Stream.concat(Stream.of("up"), Stream.of(options)).toArray());
    NodeLogs.afterUp(directory, up.err());
    up.exits(0);
  }

  void kill(String id) throws IOException {
    for (JsonNode node :
        Json.parse(Files.readString(directory.resolve("cluster.json"))).tree().path("nodes")) {
      if (node.path("id").asText().equals(id)) {
        ProcessHandle process = ProcessHandle.of(node.path("pid").asLong()).orElseThrow();
        process.destroyForcibly();
        process.onExit().join();
      }
    }
  }

  Machine.Result forkline(Object... words) throws IOException, InterruptedException {
    var all = new ArrayList<Object>(List.of(Machine.ROOT.resolve("bin/forkline")));
    all.addAll(List.of(words));
    all.addAll(List.of("--dir", directory));
    return machine.run(machine.command(all.toArray()));
  }

  /** Copies an example's tools to {@code definitions/}, with nothing changed but their address. */
  void tools(String example, String url) throws IOException {
    assertThat(URI.create(url).getHost()).isEqualTo("127.0.0.1");
    String text = Files.readString(Machine.ROOT.resolve("examples/tools/" + example + ".yaml"));
    assertThat(text).containsPattern(URL);
    machine.write("definitions/" + example + ".yaml", URL.matcher(text).replaceAll("url: " + url));
  }

  /** Changes some text of the tools that were copied. */
  void edit(String example, String text, String replacement) throws IOException {
    Path file = machine.directory.resolve("definitions/" + example + ".yaml");
    assertThat(file).content().contains(text);
    Files.writeString(file, Files.readString(file).replace(text, replacement));
  }

  /** Applies these examples as they are, with the tools that were copied. */
  void apply(String namespace, String... runbooks) throws IOException, InterruptedException {
    for (String name : runbooks) {
      String text = Files.readString(Machine.ROOT.resolve("examples/runbooks/" + name + ".yaml"));
      machine.write("definitions/" + name + ".yaml", text);
    }
    forkline("apply", "definitions", "-n", namespace).exits(0);
  }

  void secret(String name, String value) throws IOException {
    machine.write("cluster/config/secrets/default/" + name, value + "\n");
  }

  /** Starts a workflow, and returns its state once it is not running. */
  JsonNode run(String id, String runbook, String input) throws InterruptedException {
    workflows.submit(id, runbook, json(input));
    return workflows.await(id);
  }

  JsonNode ended(String id) throws InterruptedException {
    return workflows.watch(id, _ -> true);
  }

  static JsonNode json(String text) {
    return Json.parse(text.replace('\'', '"')).tree();
  }

  static JsonNode step(JsonNode state, String id) {
    return state
        .path("steps")
        .valueStream()
        .filter(step -> step.path("id").asText().equals(id))
        .findAny()
        .orElseThrow(() -> new AssertionError("No step " + id + " in " + state));
  }

  static void assertStatus(JsonNode state, String status) {
    assertThat(state.path("status").asText()).as("%s", state).isEqualTo(status);
  }
}
