package dev.forkline.worker.command;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.io.Resources;
import java.io.IOException;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The small process that holds one program's pipes, and carries out its {@link CleanupPlan} if the
 * worker dies. No byte passes through it, so its own death harms no call.
 */
final class PipeKeeper {
  static final String JVM = System.getProperty("java.home") + "/bin/java";

  private final Process process;

  /** Returns once it holds them. */
  PipeKeeper(String jvm, PipeEnd output, PipeEnd errors, @Nullable PipeEnd input)
      throws IOException {
    String script =
        Resources.toString(Resources.getResource(PipeKeeper.class, "keeper.sh"), US_ASCII);
    var builder =
        new ProcessBuilder(
            "setsid",
            "sh",
            "-c",
            script,
            "keeper",
            output.file().getPath(),
            errors.file().getPath(),
            input == null ? "/dev/null" : input.file().getPath());
    Map<String, String> environment = builder.environment();
    // They are meant for the worker, and may name an agent's port.
    environment.keySet().removeIf(name -> name.matches(".*JAVA.*_OPTIONS"));
    // In its arguments, these would let a kill of the worker by name find it too.
    environment.put("JVM", jvm);
    environment.put("CLASSPATH", System.getProperty("java.class.path"));
    environment.put("MAIN", KeeperMain.class.getName());
    process = OrphanReaper.start(builder.redirectError(ProcessBuilder.Redirect.INHERIT));
    try (var answer = process.getInputStream()) {
      if (answer.read() < 0) {
        throw new IOException("the keeper of the command cannot hold its pipes");
      }
    }
  }

  /** It waits for no answer: the pipe keeps the line, whatever becomes of the worker. */
  void tell(CleanupPlan cleanup, @Nullable ProcessFile program) throws IOException {
    String until = "0 0";
    Long dueAt =
        switch (cleanup.wish()) {
          case CleanupPlan.AwaitExit(long at) -> at;
          case CleanupPlan.Close() -> System.nanoTime();
          case CleanupPlan.AwaitAnswer _, CleanupPlan.Kill _ -> null;
        };
    if (dueAt != null && cleanup.tree() != null) {
      until =
          cleanup.tree().leader().pid()
              + " "
              + (ProcessEntry.now() + (dueAt - System.nanoTime()) / 10_000_000);
    }
    say(
        String.join(
            " ",
            String.valueOf(cleanup.hasInput()),
            until,
            String.valueOf(cleanup.wish() instanceof CleanupPlan.AwaitExit),
            cleanup.asWord(),
            program == null ? "" : program.path()));
  }

  /** Not on the caller's thread. */
  void whenGone(Runnable then) {
    var _ = process.onExit().thenRunAsync(then, ProcessSession.PIPES);
  }

  /** It exits, and leaves the program alone. */
  void dismiss() {
    try {
      say("");
    } catch (IOException gone) {
      // It has ended already.
    }
    leave();
  }

  /** It takes this for the worker's death. */
  void leave() {
    try {
      process.getOutputStream().close();
    } catch (IOException gone) {
      // It has ended already.
    }
  }

  private void say(String line) throws IOException {
    process.getOutputStream().write((line + "\n").getBytes(US_ASCII));
    process.getOutputStream().flush();
  }
}
