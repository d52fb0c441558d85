package dev.forkline.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.transport.config.NodeConfig;
import dev.forkline.worker.Worker;
import dev.forkline.worker.WorkerMain;
import dev.forkline.worker.secret.Secrets;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** A namespace with the pool "site", whose one worker has the command "c" and the script "it". */
final class Site implements AutoCloseable {
  private static final Rig RIG = Rig.shared();

  final Client team = RIG.namespace();
  private final String token = team.put("/pools/site", "{}").expect(201).get("token").asText();
  private final Path directory;
  private final List<Runnable> endings = new ArrayList<>();
  private int runs;

  Site(Path directory) {
    this.directory = directory;
  }

  void start(String script, String command) throws IOException {
    start(configure(script, command));
  }

  void start(Path config) {
    endings.add(Worker.start("w0", NodeConfig.read(config), Secrets.ofPool(directory))::close);
    awaitLink();
  }

  /** Starts the worker as a process of its own, whose id is in the file "worker". */
  Process startApart(String script, String command) throws IOException {
    return startApart(configure(script, command), List.of());
  }

  Process startApart(Path config, List<String> options) throws IOException {
    Process worker = launch(config, options);
    awaitLink();
    return worker;
  }

  Process launch(Path config, List<String> options, String... wordsOfEnv) throws IOException {
    var words = new ArrayList<>(List.of("env"));
    words.addAll(List.of(wordsOfEnv));
    words.add(System.getProperty("java.home") + "/bin/java");
    words.addAll(WorkerMain.JVM_FLAGS);
    words.addAll(options);
    words.addAll(List.of("-XX:TieredStopAtLevel=1", "-cp", System.getProperty("java.class.path")));
    words.addAll(List.of(WorkerMain.class.getName(), config.toString()));
    Process worker =
        new ProcessBuilder(words)
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve("w.log").toFile())
            .start();
    endings.add(worker::destroyForcibly);
    Files.writeString(directory.resolve("worker"), worker.pid() + "\n");
    return worker;
  }

  /** Writes the config of a worker that dials this port, and has these fields too. */
  Path configure(int port, String fields) throws IOException {
    return Files.writeString(
        directory.resolve("w.yaml"),
        "{role: worker, id: w0, connect: ['http://127.0.0.1:%d'], token: %s, %s}"
            .formatted(port, token, fields));
  }

  Path configure(String script, String command) throws IOException {
    Path program = Files.writeString(directory.resolve("it"), "#!/bin/bash\n" + script + "\n");
    assertThat(program.toFile().setExecutable(true)).isTrue();
    return configure(RIG.port, "commands: {c: {" + command + "}}");
  }

  /** Submits a workflow that calls the command as a tool with these fields, and returns its id. */
  String submit(String tool) {
    team.put("/tools/t", "{pool: site, command: c, " + tool + "}");
    team.put("/runbooks/r", "steps: [{id: a, tool: t, args: {q: '$(touch no); x'}}]");
    team.put("/workflows/w" + ++runs, "{'runbook': 'r', 'mode': 'serial'}").expect(201);
    return "w" + runs;
  }

  JsonNode run(String tool) {
    return team.settled(submit(tool));
  }

  /** Waits for the script to write a line to this file. */
  String awaitLine(String file) {
    Rig.until(() -> textOf(file).endsWith("\n"));
    return textOf(file).strip();
  }

  /** Whether the process runs whose id the script writes to this file. It ends with the test. */
  boolean runs(String file) {
    Optional<ProcessHandle> process = ProcessHandle.of(Long.parseLong(awaitLine(file)));
    process.ifPresent(it -> endings.add(it::destroyForcibly));
    return process.flatMap(it -> it.info().command()).isPresent();
  }

  void awaitSenderStopped(String id) {
    Rig.until(
        () -> team.get("/workflows/" + id).expect(200).at("/in_doubt/sender_stopped").asBoolean());
  }

  @Override
  public void close() {
    endings.forEach(Runnable::run);
  }

  private void awaitLink() {
    Rig.until(() -> team.get("/pools/site").text().contains("w0"));
  }

  String textOf(String file) {
    try {
      Path path = directory.resolve(file);
      return Files.exists(path) ? Files.readString(path) : "";
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
