package dev.forkline.runbook.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** One call of a function fails its step before it can fill a heap or a stack. */
class HugeValuesTest {
  private static final String REPLY =
      "{'text':'" + "x".repeat(3_000) + "','tiny':[" + "1e-300,".repeat(220_000) + "0]}";

  /** Each has an operand that is within the budget, and a call on it. */
  static Stream<Arguments> fillers() {
    return Stream.of(
        arguments("[steps.a.tiny, {'k': steps.a.tiny}]", "'%s %s'.format(@)"),
        arguments("[1.0]", "'%.900000000f'.format(@)"),
        arguments(repeated("é", 3_000), "@.split('')"),
        arguments("'[' + " + repeated("{},", 1_000) + " + '0]'", "json.decode(@)"));
  }

  private static String repeated(String text, int times) {
    return "steps.a.text.substring(0, %d).replace('x', steps.a.text.replace('x', '%s'))"
        .formatted(times, text);
  }

  private static long allocatedBytes() {
    return ((ThreadMXBean) ManagementFactory.getThreadMXBean()).getCurrentThreadAllocatedBytes();
  }

  @ParameterizedTest
  @MethodSource("fillers")
  void aResultIsWeighedBeforeItIsBuilt(String operand, String call) {
    long start = allocatedBytes();
    assertThat(ExpressionsTest.evaluate("${{ size(" + operand + ") }}", REPLY))
        .containsOnlyDigits();
    long forOperand = allocatedBytes() - start;

    assertThat(ExpressionsTest.evaluate("${{ size(" + call.replace("@", operand) + ") }}", REPLY))
        .contains("more work than one step may do");

    // The result would take over 600 MB.
    assertThat(allocatedBytes() - start - 2 * forOperand).isLessThan(200L << 20);
  }

  @Test
  void anOrdinaryFormatStillWorks() {
    assertThat(ExpressionsTest.evaluate("${{ '%.2f%% of %s'.format([1e-300, [0.5]]) }}", "{}"))
        .isEqualTo("\"0.00% of [0.5]\"");
  }

  @Test
  void aValueThatIsTooDeepFailsAsItIsBuilt() {
    String deeper = ".map(x, dyn(" + "[".repeat(20) + "x" + "]".repeat(20) + "))";

    assertThat(ExpressionsTest.evaluate("${{ size([1]" + deeper.repeat(25) + ") }}", "{}"))
        .contains("nested more than 200 levels");
  }
}
