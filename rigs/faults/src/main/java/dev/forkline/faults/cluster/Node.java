package dev.forkline.faults.cluster;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.forkline.faults.record.Clock;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.regex.Pattern;

/** One node's process. A signal counts only once the kernel shows its effect. */
final class Node {
  private static final Pattern DIALLED = Pattern.compile("is linked to|No link to");
  private static final Duration EXIT_LIMIT = Duration.ofSeconds(90);

  private final ObjectNode description;
  private final WallClock clock;
  private final Path log;
  private final OptionalLong group;
  private volatile Optional<ProcessHandle> process = Optional.empty();
  private volatile boolean inGroup;
  private volatile long logBytesAtStart;
  private volatile long dialledAfterBytes = -1;
  private volatile Optional<Process> child = Optional.empty();

  /** {@code group} is a Unix group to start it in, by which a firewall can tell its packets. */
  Node(JsonNode description, Path logs, OptionalLong group) {
    this.description = description.deepCopy();
    this.clock = new WallClock(logs.resolveSibling(description.path("id").asText() + ".clock"));
    this.log = logs.resolve(description.path("id").asText() + ".log");
    this.group = group;
  }

  String id() {
    return description.path("id").asText();
  }

  boolean isCoordinator() {
    return description.has("api");
  }

  /** Whether this pool's worker runs, and has got so far since its start as to ask for a link. */
  boolean isDialling() {
    if (!isRunning()) {
      return false;
    }
    long start = logBytesAtStart;
    if (dialledAfterBytes != start) {
      try (var text = Files.newInputStream(log)) {
        text.skipNBytes(start);
        if (DIALLED.matcher(new String(text.readAllBytes(), ISO_8859_1)).find()) {
          dialledAfterBytes = start;
        }
      } catch (IOException unknown) {
        return true; // That excuses nothing.
      }
    }
    return dialledAfterBytes == start;
  }

  String api() {
    return description.path("api").asText();
  }

  Path data() {
    return Path.of(description.path("data").asText());
  }

  WallClock clock() {
    return clock;
  }

  /** Notes a new {@code api} or {@code data}, after a change to its config. */
  void describe(String field, String value) {
    description.put(field, value);
  }

  /** From its next start on. */
  void launchWith(List<String> command) {
    command.forEach(description.putArray("command")::add);
  }

  long group() {
    return group.orElseThrow();
  }

  boolean isInGroup() {
    return inGroup;
  }

  /** Takes over a process that {@code up} started. */
  void adopt(long pid) {
    if (!isRunning()) {
      process = ProcessHandle.of(pid);
      child = Optional.empty();
      inGroup = false;
    }
  }

  void start() {
    // As `up` does. Linux shares the cores among sessions, and this one has the load and the tools.
    var command = new ArrayList<>(List.of("setsid"));
    group.ifPresent(gid -> command.addAll(List.of("setpriv", "--clear-groups", "--regid=" + gid)));
    description.path("command").forEach(word -> command.add(word.asText()));
    logBytesAtStart = log.toFile().length();
    var builder = new ProcessBuilder(command);
    builder.environment().putAll(clock.environment());
    try {
      child =
          Optional.of(
              builder
                  .redirectErrorStream(true)
                  .redirectOutput(ProcessBuilder.Redirect.appendTo(log.toFile()))
                  .start());
      process = child.map(Process::toHandle);
      inGroup = group.isPresent();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Sends SIGKILL, and does not wait. */
  void strike() {
    process.ifPresent(ProcessHandle::destroyForcibly);
  }

  void kill() {
    strike();
    awaitExit("SIGKILL");
  }

  void terminate() {
    process.ifPresent(ProcessHandle::destroy);
    awaitExit("SIGTERM");
  }

  void pause() {
    signal("STOP");
    if (!Clock.await(EXIT_LIMIT, () -> status().contains("State:\tT"))) {
      throw new IllegalStateException(id() + " did not stop on SIGSTOP.");
    }
  }

  void resume() {
    signal("CONT");
  }

  /** One shell does it all, so the process runs again even if this one dies. */
  void starve(long millis) {
    String script =
        "for i in $(seq $1); do kill -STOP $0; sleep 0.19; kill -CONT $0; sleep 0.01; done";
    Shell.run("sh", "-c", script, "" + process.orElseThrow().pid(), "" + millis / 200);
  }

  /** Whether the process has libfaketime loaded. The loader only warns if it cannot find it. */
  boolean obeysItsClock() {
    return proc("maps").contains("libfaketime");
  }

  /** A zombie is dead, but only once its last thread has let go of the files and ports. */
  boolean isRunning() {
    String status = status();
    return !status.isEmpty() && !(status.contains("State:\tZ") && status.contains("Threads:\t1\n"));
  }

  /** Of a node that has exited. 137 tells a kill from outside the run from a failure of its own. */
  String exitStatus() {
    return child.map(it -> "" + it.onExit().join().exitValue()).orElse("unknown");
  }

  private void awaitExit(String signal) {
    if (!Clock.await(EXIT_LIMIT, () -> !isRunning())) {
      throw new IllegalStateException(id() + " outlived " + signal + ".");
    }
  }

  private void signal(String name) {
    process
        .filter(ProcessHandle::isAlive)
        .ifPresent(alive -> Shell.run("sh", "-c", "kill -" + name + " " + alive.pid()));
  }

  private String status() {
    return proc("status");
  }

  private String proc(String file) {
    Optional<ProcessHandle> alive = process.filter(ProcessHandle::isAlive);
    try {
      return alive.isEmpty()
          ? ""
          : Files.readString(Path.of("/proc/" + alive.get().pid() + "/" + file));
    } catch (IOException gone) {
      return "";
    }
  }

  /** Such a worker has one link, to the API's port of any coordinator. */
  boolean isOfPool() {
    return id().startsWith("p");
  }
}
