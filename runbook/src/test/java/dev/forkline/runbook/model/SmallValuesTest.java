package dev.forkline.runbook.model;

import static dev.forkline.runbook.Fixtures.runbook;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.runbook.Evaluated;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.expression.EvaluationRoom;
import dev.forkline.runbook.json.LazyView;
import dev.forkline.runbook.json.Usage;
import dev.forkline.runbook.scope.Scope;
import dev.forkline.testkit.SmallJvm;
import java.io.IOException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A step that reads twelve large replies, or builds much from one, stays within a small heap. */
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
    assertThat(inSmallHeap("objects", output.formatted(each(each)))).contains(error);
  }

  @Tag("long")
  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '`',
      value = {
        "objects; steps; more work than one step may do",
        "text; size(steps.s0.split('')); =3200001",
        "text; size(steps.s0.replace('a', 'bbbbbbbbbbbbbbbbbb')); more work than one step may do",
        "text; int(steps.s0.replace('a', 'bbbbbbbbb')) == 1 || true; HeapTooSmall",
        "text; size(steps.s0.split('').sort()); HeapTooSmall"
      })
  void orEndsInAnotherWayThatSparesTheNode(String reply, String expression, String end)
      throws IOException {
    assertThat(inSmallHeap(reply, "\"${{ " + expression + " }}\"")).contains(end);
  }

  private static String inSmallHeap(String reply, String output) throws IOException {
    return SmallJvm.run(160, SmallValuesTest.class, reply, output);
  }

  static void main(String[] words) {
    String item = "{\"a\":".repeat(20) + "{}" + "}".repeat(20);
    String text =
        words[0].equals("text")
            ? "\"ā" + "a".repeat(3_200_000) + "\""
            : "[" + (item + ",").repeat(30_000) + "0]";
    byte[] reply = text.getBytes(UTF_8);
    Runbook runbook =
        runbook("steps: [" + each("{id: s%d, tool: logs}") + "]\noutput: " + words[1]);
    Scope scope =
        runbook
            .firstScope("w", 0, Json.parse("{}"))
            .withFirst(STEPS, _ -> LazyView.of(Usage.whole(), reply));
    Evaluated output =
        EvaluationRoom.ofHeap(Runtime.getRuntime().maxMemory())
            .house("team", () -> runbook.output(scope));
    System.out.println(output.error() != null ? output.error() : "=" + output.value());
  }

  private static String each(String form) {
    return IntStream.range(0, STEPS).mapToObj(form::formatted).collect(joining(", "));
  }
}
