package dev.forkline.runbook;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** One call of a function fails its step before it can fill a heap or a stack. */
class HugeValuesTest {
  /** A text of 9 million copies. */
  private static final String LONG = "steps.a.text.replace('x', steps.a.text.replace('x', '%s'))";

  private static final String REPLY =
      "{'text':'" + "x".repeat(3_000) + "','tiny':[" + "1e-300,".repeat(220_000) + "0]}";

  static Stream<String> fillers() {
    return Stream.of(
        "'%s %s %s %s'.format([steps.a.tiny, steps.a.tiny, steps.a.tiny, {'k': steps.a.tiny}])",
        "'%.900000000f'.format([1.0])",
        LONG.formatted("é") + ".split('')",
        "json.decode('[' + "
            + LONG.formatted("0,")
                .replace(
                    "steps.a.text.replace('x', steps",
                    "steps.a.text.substring(1400).replace('x', steps")
            + " + '0]')");
  }

  @ParameterizedTest
  @MethodSource("fillers")
  void aResultIsWeighedBeforeItIsBuilt(String expression) {
    var thread = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long before = thread.getCurrentThreadAllocatedBytes();

    assertThat(ExpressionsTest.evaluate("${{ size(" + expression + ") }}", REPLY))
        .contains("more work than one step may do");
    assertThat(thread.getCurrentThreadAllocatedBytes() - before).isLessThan(200L << 20);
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
