package dev.forkline.worker.command;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.primitives.Bytes;
import dev.forkline.transport.config.CommandConfig;
import dev.forkline.transport.stall.StallWatchdog;
import dev.forkline.worker.call.Verdicts;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A program and all that it starts, in a session of their own. It needs Linux. */
final class ProcessSession {
  /** Reading a pipe would pin a virtual thread, and a worker has one carrier. */
  static final Executor PIPES =
      Executors.newCachedThreadPool(new DefaultThreadFactory(StallWatchdog.PIPE_THREADS, true));

  private static final int KEPT_ERROR_BYTES = 2 << 10;
  private static final long LAST_WORDS_MILLIS = 200;

  /** Well within the 2 s for which a leader awaits the report of a time-out. */
  private static final long KILLING_MILLIS = 500;

  final KeptPipes pipes;

  /** All of it, with nothing spared. */
  final ProcessTree tree;

  /** The {@link ProcessEntry#now} just before it was started. */
  final long beganAt;

  private final Process program;
  private final CompletableFuture<Void> errorsEnded;
  private volatile byte[] errors = {};

  /**
   * @param input null for the pipe of a server
   * @throws IOException only if nothing has run
   */
  ProcessSession(
      CommandConfig command, Map<String, String> environment, KeptPipes pipes, @Nullable File input)
      throws IOException {
    this.pipes = pipes;
    try {
      ProgramFile.requireRunnable(command, environment.getOrDefault("PATH", "/bin:/usr/bin"));
      var builder =
          new ProcessBuilder(
                  Stream.concat(Stream.of("setsid", "--"), command.words().stream()).toList())
              .directory(command.directory().toFile());
      builder.environment().clear();
      builder.environment().putAll(environment);
      beganAt = ProcessEntry.now();
      program = pipes.start(input == null ? builder : builder.redirectInput(input));
    } catch (IOException | RuntimeException e) {
      pipes.close();
      throw e;
    }
    tree = ProcessTree.of(ProcessEntry.Identity.of(program));
    pipes.started(tree);
    errorsEnded = CompletableFuture.runAsync(this::keepLastErrors, PIPES);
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
    awaitLastWords();
    return new String(errors, UTF_8).strip();
  }

  /** Returns once none of these runs, and lets the rest go. */
  private void kill(ProcessTree doomed) throws InterruptedException {
    pipes.bequeath(doomed, new CleanupPlan.Kill());
    doomed.kill();
    awaitLastWords();
    pipes.letGo();
  }

  /** The same for a write. A read goes on without another user's process, which it may not kill. */
  void killAfter(Verdicts call, ProcessTree doomed) throws InterruptedException {
    if (call.write()) {
      kill(doomed);
      return;
    }
    var gone = new CountDownLatch(1);
    PIPES.execute(
        () -> {
          try {
            kill(doomed);
          } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
          } finally {
            gone.countDown();
          }
        });
    var _ = gone.await(KILLING_MILLIS, MILLISECONDS);
  }

  private void awaitLastWords() {
    errorsEnded.copy().completeOnTimeout(null, LAST_WORDS_MILLIS, MILLISECONDS).join();
  }

  private void keepLastErrors() {
    try (InputStream in = pipes.errors) {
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
