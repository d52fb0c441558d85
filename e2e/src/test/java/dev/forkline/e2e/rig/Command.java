package dev.forkline.e2e.rig;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** A command that has run to its end, with all that it printed. */
public record Command(int exit, String printed) {
  public static final Path LAUNCHER = Path.of("../bin/forkline").toAbsolutePath().normalize();

  public static Command forkline(Object... words) {
    var all = new ArrayList<Object>(List.of(LAUNCHER));
    all.addAll(List.of(words));
    return run(all.toArray());
  }

  public static Command run(Object... words) {
    var builder = new ProcessBuilder(Stream.of(words).map(Object::toString).toList());
    // No variable of the developer's may point a test at a cluster of theirs.
    builder.environment().keySet().removeIf(name -> name.startsWith("FORKLINE_"));
    // These nodes live too briefly to earn back what the optimizing compiler costs.
    builder.environment().put("FORKLINE_JAVA_OPTS", "-XX:TieredStopAtLevel=1");
    try {
      Process process = builder.redirectErrorStream(true).start();
      process.getOutputStream().close();
      String printed = new String(process.getInputStream().readAllBytes(), UTF_8);
      return new Command(process.onExit().join().exitValue(), printed);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Checks the exit code, and returns what was printed. */
  public String exits(int expected) {
    assertThat(exit).as("exit code, after printing:%n%s", printed).isEqualTo(expected);
    return printed;
  }
}
