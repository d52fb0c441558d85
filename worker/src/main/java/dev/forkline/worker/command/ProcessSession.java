package dev.forkline.worker.command;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.primitives.Bytes;
import dev.forkline.transport.config.CommandConfig;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A program and all that it starts, in a session of their own. It needs Linux. */
final class ProcessSession {
  /** Reading a pipe would pin a virtual thread, and a worker has one carrier. */
  static final Executor PIPES =
      Executors.newCachedThreadPool(new DefaultThreadFactory("pipe", true));

  private static final int KEPT_ERROR_BYTES = 2 << 10;
  private static final long LAST_WORDS_MILLIS = 200;
  private static final long LONGEST_PAUSE_MILLIS = 1_000;

  private final String name;
  private final Process program;
  private final Process output;
  private final CompletableFuture<Void> errorsEnded;
  private volatile byte[] errors = {};
  private boolean ended;

  ProcessSession(
      CommandConfig command, Map<String, String> environment, ProcessBuilder.Redirect input)
      throws IOException {
    name = command.words().getFirst();
    var builder =
        new ProcessBuilder(
                Stream.concat(Stream.of("setsid", "--"), command.words().stream()).toList())
            .directory(command.directory().toFile())
            .redirectInput(input);
    builder.environment().clear();
    builder.environment().putAll(environment);
    // Java closes a pipe when its process exits, while a child such as tee may have more to say.
    var relay = new ProcessBuilder("setsid", "cat").redirectError(ProcessBuilder.Redirect.DISCARD);
    List<Process> both = ProcessBuilder.startPipeline(List.of(builder, relay));
    program = both.getFirst();
    output = both.getLast();
    errorsEnded = CompletableFuture.runAsync(this::keepLastErrors, PIPES);
  }

  OutputStream input() {
    return program.getOutputStream();
  }

  InputStream output() {
    return output.getInputStream();
  }

  /** Null if the program has not ended within this time. */
  @Nullable Integer awaitExit(long millis) throws InterruptedException {
    return program.waitFor(millis, MILLISECONDS) ? Integer.valueOf(program.exitValue()) : null;
  }

  boolean isAlive() {
    return program.isAlive();
  }

  /** The end of its standard error, once it has been killed. */
  String lastErrors() {
    errorsEnded.copy().completeOnTimeout(null, LAST_WORDS_MILLIS, MILLISECONDS).join();
    return new String(errors, UTF_8).strip();
  }

  /** Whether this exit code is that of {@code setsid}, which could not run the program. */
  boolean neverStarted(int code) {
    String said = code == 126 || code == 127 ? lastErrors() : "";
    return said.startsWith("setsid: ") && said.contains(name) && !said.contains("\n");
  }

  /** Stops reading, and leaves alone what the program has left running on purpose. */
  void letGo() {
    output.toHandle().destroyForcibly();
  }

  /** Returns once none of it runs. For a process that it may not kill, that can take long. */
  synchronized void kill() throws InterruptedException {
    if (ended) {
      return; // Its number may be another session's by now.
    }
    var doomed = new HashSet<>(Set.of(program.toHandle()));
    for (long pause = 1; ; pause = Math.min(2 * pause, LONGEST_PAUSE_MILLIS)) {
      List<ProcessEntry> running = ProcessEntry.allRunning();
      // No process gets the number of a session until all of that has ended.
      boolean reused =
          running.stream()
              .map(ProcessEntry::handle)
              .anyMatch(it -> it.pid() == program.pid() && !it.equals(program.toHandle()));
      Set<Long> parents = new HashSet<>();
      // A child that has made a session of its own is found only through its parent.
      for (int found = -1; found < parents.size(); ) {
        found = parents.size();
        for (ProcessEntry each : running) {
          if ((each.session() == program.pid() && !reused)
              || doomed.contains(each.handle())
              || parents.contains(each.parent())) {
            doomed.add(each.handle());
            parents.add(each.handle().pid());
          }
        }
      }
      if (parents.isEmpty() && pause > 1) { // One look can miss a child that is just being made.
        ended = true;
        letGo();
        return;
      }
      program.toHandle().destroyForcibly(); // First, or a script would go on to its next line.
      doomed.forEach(ProcessHandle::destroyForcibly);
      Thread.sleep(pause);
    }
  }

  void killSoon() {
    PIPES.execute(
        () -> {
          try {
            kill();
          } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
          }
        });
  }

  private void keepLastErrors() {
    try (InputStream in = program.getErrorStream()) {
      var chunk = new byte[KEPT_ERROR_BYTES];
      for (int count = in.read(chunk); count >= 0; count = in.read(chunk)) {
        byte[] all = Bytes.concat(errors, Arrays.copyOf(chunk, count));
        errors = Arrays.copyOfRange(all, Math.max(0, all.length - KEPT_ERROR_BYTES), all.length);
      }
    } catch (IOException closed) {
      // What came before is kept.
    }
  }
}
