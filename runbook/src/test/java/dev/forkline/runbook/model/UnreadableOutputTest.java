package dev.forkline.runbook.model;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.forkline.runbook.Json;
import dev.forkline.runbook.json.LazyView;
import dev.forkline.runbook.json.Usage;
import dev.forkline.runbook.scope.Scope;
import java.io.IOException;
import java.io.UncheckedIOException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A disk that fails says nothing about a step, so no result may come of it. */
class UnreadableOutputTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "steps.first.paged",
        "steps.first.hits > 100",
        "steps.first.hits > 100 || true",
        "[1, 2].exists(n, steps.first.hits > n)"
      })
  void theFailureOfAStoreIsNeitherAStepsErrorNorSwallowed(String condition) {
    Runbook runbook =
        Runbook.of(
            Json.parse(
                """
                {"kind": "runbook", "name": "check", "steps": [
                  {"id": "first", "tool": "logs"}, {"id": "second", "tool": "logs", "if": "%s"}]}
                """
                    .formatted(condition)));
    var failure = new UncheckedIOException(new IOException("a block is damaged"));
    var output =
        LazyView.of(
            Usage.whole(),
            100,
            () -> {
              throw failure;
            });
    Scope scope = runbook.firstScope("inc-1", 0, Json.parse("{}")).with(0, output);

    assertThatThrownBy(() -> runbook.steps().get(1).evaluate(scope)).isSameAs(failure);
  }
}
