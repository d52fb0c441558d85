package dev.forkline.runbook;

import static dev.forkline.runbook.Fixtures.runbook;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.runbook.json.LazyView;
import dev.forkline.runbook.json.Usage;
import java.io.IOException;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A step that reads twelve large replies of tiny values fails at its bound, within a small heap.
 */
class SmallValuesTest {
  private static final int STEPS = 12;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      value = {
        "[%s] | '${{ steps.s%d }}' | larger than the limit",
        "'${{ [%s] }}' | steps.s%d | more work than one step may do"
      })
  void itsStepFails(String output, String each, String error) throws IOException {
    Process jvm =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx384m",
                "-XX:+UseSerialGC",
                "-cp",
                System.getProperty("java.class.path"),
                SmallValuesTest.class.getName(),
                output.formatted(each(each)))
            .redirectErrorStream(true)
            .start();

    assertThat(new String(jvm.getInputStream().readAllBytes(), UTF_8)).contains(error);
  }

  static void main(String[] output) {
    String item = "{\"a\":".repeat(20) + "{}" + "}".repeat(20);
    byte[] reply = ("[" + (item + ",").repeat(30_000) + "0]").getBytes(UTF_8);
    Runbook runbook =
        runbook("steps: [" + each("{id: s%d, tool: logs}") + "]\noutput: " + output[0]);
    Scope scope =
        Scope.start(runbook, "w", 0, Json.parse("{}"))
            .withFirst(STEPS, _ -> LazyView.of(Usage.whole(), reply));
    System.out.println(runbook.output(scope).error());
  }

  private static String each(String form) {
    return IntStream.range(0, STEPS).mapToObj(form::formatted).collect(joining(", "));
  }
}
