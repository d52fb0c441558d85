package dev.forkline.e2e.integration;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.runbook.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Stream;

/** A scratch directory, with the processes and servers that a test has started for it. */
final class Machine implements AutoCloseable {
  static final Path ROOT = requireNonNull(Path.of("").toAbsolutePath().getParent());
  static final Path SERVERS = ROOT.resolve("target/servers");
  private static final Duration PATIENCE = Duration.ofMinutes(4);

  record Result(int exit, String out, String err) {
    Result exits(int expected) {
      assertThat(exit).as("exit code, after printing:%n%s%s", out, err).isEqualTo(expected);
      return this;
    }

    JsonNode json() {
      return Json.parse(out).tree();
    }
  }

  interface Server {
    /** Lets it save its state and exit. */
    void stop() throws InterruptedException;
  }

  final Path directory;

  /** For the environment of every command. */
  final Map<String, String> variables = new LinkedHashMap<>();

  private final Deque<AutoCloseable> started = new ArrayDeque<>();
  private final Map<Process, Path> servers = new LinkedHashMap<>();

  Machine(Path directory) {
    this.directory = directory;
  }

  <T extends AutoCloseable> T own(T resource) {
    started.push(resource);
    return resource;
  }

  Path write(String name, String text) throws IOException {
    Path file = directory.resolve(name);
    Files.createDirectories(file.getParent());
    return Files.writeString(file, text);
  }

  /** A command that no variable of the developer's can point at a cluster of theirs. */
  ProcessBuilder command(Object... words) {
    var command = new ProcessBuilder(Stream.of(words).map(Object::toString).toList());
    command.environment().keySet().removeIf(name -> name.startsWith("FORKLINE_"));
    command.environment().putAll(variables);
    return command.directory(directory.toFile());
  }

  Result run(ProcessBuilder command) throws IOException, InterruptedException {
    Path out = Files.createTempFile(directory, "out", ".txt");
    Path err = Files.createTempFile(directory, "err", ".txt");
    Process process = command.redirectOutput(out.toFile()).redirectError(err.toFile()).start();
    if (!process.waitFor(PATIENCE.multipliedBy(3))) {
      stop(process);
    }
    return new Result(process.exitValue(), Files.readString(out), Files.readString(err));
  }

  Server serve(ProcessBuilder command) throws IOException {
    Path log = Files.createTempFile(directory, "server", ".log");
    try {
      Process process = command.redirectErrorStream(true).redirectOutput(log.toFile()).start();
      servers.put(process, log);
      started.push(() -> stop(process));
      return () -> {
        servers.remove(process);
        process.destroy();
        process.waitFor();
      };
    } catch (IOException e) {
      throw new IOException("Run .ci/install, which installs the real servers.", e);
    }
  }

  /** Waits for a condition, which may fail to connect meanwhile. */
  void until(String what, Callable<Boolean> condition) throws Exception {
    Instant end = Instant.now().plus(PATIENCE);
    while (!holds(condition)) {
      for (var server : servers.entrySet()) {
        if (!server.getKey().isAlive()) {
          throw new AssertionError("A server exited:\n" + Files.readString(server.getValue()));
        }
      }
      assertThat(Instant.now()).as("waiting until %s", what).isBefore(end);
      Thread.sleep(200);
    }
  }

  private static boolean holds(Callable<Boolean> condition) throws Exception {
    try {
      return condition.call();
    } catch (IOException e) {
      return false;
    }
  }

  private static void stop(Process process) throws InterruptedException {
    process.descendants().forEach(ProcessHandle::destroyForcibly);
    process.destroyForcibly().waitFor();
  }

  @Override
  public void close() {
    var failure = new AssertionError("Something could not be stopped.");
    while (!started.isEmpty()) {
      try {
        started.pop().close();
      } catch (Exception | AssertionError e) {
        failure.addSuppressed(e);
      }
    }
    if (failure.getSuppressed().length > 0) {
      throw failure;
    }
  }
}
