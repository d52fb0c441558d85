package dev.forkline.e2e.rig;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;

/** One entry of cluster.json, and the process that now runs it. */
public final class Node {
  private final JsonNode entry;
  private final Path log;

  /** A handle knows when its process began, so a pid that is used again is not taken for it. */
  private volatile Optional<ProcessHandle> process;

  Node(JsonNode entry, Path directory) {
    this.entry = entry;
    this.log = directory.resolve(id() + "-by-hand.log");
    this.process = ProcessHandle.of(entry.path("pid").asLong());
  }

  public String id() {
    return entry.path("id").asText();
  }

  public String role() {
    return entry.path("role").asText();
  }

  public String api() {
    return entry.path("api").asText();
  }

  public Path data() {
    return Path.of(entry.path("data").asText());
  }

  /** Where a node that {@link #start} started prints. */
  public Path log() {
    return log;
  }

  /** Runs the entry's {@code command}, from a directory that has nothing to do with it. */
  public Process start() {
    return run(
        new ProcessBuilder(entry.path("command").valueStream().map(JsonNode::asText).toList()));
  }

  /** Runs {@code forkline node} on its config, as on a real machine. */
  public Process launch(Map<String, String> variables) {
    return launch(Command.LAUNCHER, variables);
  }

  public Process launch(Path launcher, Map<String, String> variables) {
    var builder = new ProcessBuilder(launcher.toString(), "node", config().toString());
    builder.environment().putAll(variables);
    return run(builder);
  }

  public Path config() {
    return log.resolveSibling("config").resolve(id() + ".yaml");
  }

  private Process run(ProcessBuilder builder) {
    try {
      Process started =
          builder
              .directory(new File("/"))
              .redirectErrorStream(true)
              .redirectOutput(ProcessBuilder.Redirect.appendTo(log.toFile()))
              .start();
      process = Optional.of(started.toHandle());
      return started;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public void signal(String name) {
    Command.run("sh", "-c", "kill -" + name + " " + process.orElseThrow().pid()).exits(0);
  }

  public void kill() {
    process.ifPresent(ProcessHandle::destroyForcibly);
    Patience.await(id() + " exits").until(() -> !isRunning());
  }

  /** A zombie that nobody reaps has no command. */
  public boolean isRunning() {
    return process.flatMap(handle -> handle.info().command()).isPresent();
  }
}
