package dev.forkline.runbook.model;

import static dev.forkline.runbook.Fixtures.runbook;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.runbook.Evaluated;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.json.LazyView;
import dev.forkline.runbook.json.Usage;
import dev.forkline.runbook.scope.Scope;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** One evaluation that reads a whole history of large outputs. */
class ManyOutputsTest {
  private static final int STEPS = 48;
  private static final byte[] TEXT = ("[\"" + "x".repeat(4_000_000) + "\"]").getBytes(UTF_8);

  private final AtomicInteger fetched = new AtomicInteger();

  @Test
  void itStopsBeforeItHoldsThemAll() {
    assertThat(output("steps[workflow.id]").error()).contains("more work");
    assertThat(fetched.getAndSet(0)).isLessThan(STEPS / 2);

    assertThat(evaluate("[" + each("'${{ steps.s%d }}'"::formatted, ", ") + "]").error())
        .isNotNull();
    assertThat(fetched.get()).isLessThan(STEPS / 2);
  }

  @Test
  void itMayCountThemAll() {
    assertThat(output(each("size(steps.s%d)"::formatted, " + ")).value()).hasToString("48");
  }

  private Evaluated output(String expression) {
    return evaluate("'${{ " + expression + " }}'");
  }

  private Evaluated evaluate(String output) {
    Runbook runbook =
        runbook(
            "steps: [" + each("{id: s%d, tool: logs}"::formatted, ", ") + "]\noutput: " + output);
    Scope scope = runbook.firstScope("s1", 0, Json.parse("{}"));
    return runbook.output(
        scope.withFirst(STEPS, _ -> LazyView.of(Usage.whole(), TEXT.length, this::fetch)));
  }

  private byte[] fetch() {
    fetched.incrementAndGet();
    return TEXT;
  }

  private static String each(IntFunction<String> text, String between) {
    return IntStream.range(0, STEPS).mapToObj(text).collect(joining(between));
  }

  @Test
  void aTemplateStopsAtTheFirstValueThatTakesItPastItsLimit() {
    assertThat(evaluate("[" + each("'${{ steps.s%d }}'"::formatted, ", ") + "]").error())
        .isEqualTo("\"output\" is larger than the limit of 4194304 bytes");
    assertThat(fetched.get()).isEqualTo(2);
  }
}
