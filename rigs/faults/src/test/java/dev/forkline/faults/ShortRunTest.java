package dev.forkline.faults;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.testkit.FreePorts;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

@Tag("long")
class ShortRunTest {
  private static final Pattern EVIDENCE = Pattern.compile("^[A-Z_]+: ");

  @Test
  void aMinuteOfFaultsBreaksNoPromise(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory)
      throws Exception {
    passes(directory, "--seconds=60");
  }

  @Test
  void anUpgradeFromTheLastReleaseUnderLoadBreaksNoPromise(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws Exception {
    passes(
        directory,
        "--seconds=180",
        "--upgrade-from=../../target/servers/forkline-4cd04b30/bin/forkline");
  }

  static void passes(Path directory, String... options) throws Exception {
    Path output = directory.resolve("output");
    var command =
        new ProcessBuilder(
                "../../bin/forkline",
                "faults",
                "--dir=" + directory.resolve("run"),
                "--rate=20",
                "--workers=3",
                "--port=" + FreePorts.inARow(100))
            .redirectErrorStream(true)
            .redirectOutput(output.toFile());
    command.command().addAll(List.of(options));
    // On two cores, seven young JVMs would give a third of the time to their optimizing compilers.
    command.environment().put("JAVA_TOOL_OPTIONS", "-XX:TieredStopAtLevel=1");
    Process run = command.start();
    try {
      assertThat(run.waitFor(Duration.ofMinutes(20))).as("ended").isTrue();
      String text = Files.readString(output);
      assertThat(run.exitValue()).as("%s%n%s", evidenceIn(text), text).isZero();
    } finally {
      run.destroy();
    }
  }

  /** A report has it last, where a log that is cut short loses it. */
  private static String evidenceIn(String report) {
    return report.lines().filter(EVIDENCE.asPredicate()).collect(Collectors.joining("\n"));
  }
}
