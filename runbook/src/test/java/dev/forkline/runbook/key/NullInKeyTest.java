package dev.forkline.runbook.key;

import static dev.forkline.runbook.Fixtures.runbook;
import static dev.forkline.runbook.Fixtures.scope;
import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.runbook.Json;
import dev.forkline.runbook.model.Demand;
import dev.forkline.runbook.model.Runbook;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Two incidents that both lack a value do not share a write for that. */
class NullInKeyTest {
  private static Demand demand(String key) {
    Runbook runbook =
        runbook(
            """
            inputs: {host: {type: string, default: null}}
            steps:
              - {id: skipped, tool: logs}
              - {id: pods, tool: logs}
              - {id: wake, tool: page, idempotency_key: "%s", idempotency_window: 1h}
            """
                .formatted(key));
    String input = runbook.checkInput(Json.parse("{}")).toString();
    return runbook
        .steps()
        .getLast()
        .evaluate(scope(runbook, input, "null", "[{'node':'a'},{'node':null}]"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "down/${{ input.host }}",
        "down/${{ steps.skipped }}",
        "down/${{ steps.pods[1].?node }}",
        "down/${{ [input.host] }}",
        "down/${{ steps.pods[1] }}",
        "${{ ['down', input.host].join('/') }}",
        "${{ steps.pods.map(pod, pod.node).join(',').upperAscii() }}",
        "${{ 'down/%s'.format([input.host]) }}",
        "${{ json.encode({'host': input.host}) }}"
      })
  void aNullFailsTheStep(String key) {
    assertThat(demand(key)).asString().contains("Invalid", "a null would be written");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          down/${{ input.?host.orValue('any') }}                                 | down/any
          down/${{ input.host != null ? input.host : workflow.id }}              | down/inc-1
          ${{ steps.pods.map(pod, pod.node).filter(it, it != null).join(',') }}  | a
          /dev/${{ 'null' }}                                                     | /dev/null
          """)
  void aKeyMayAllowForOne(String key, String text) {
    assertThat(((Demand.Calls) demand(key)).items().getFirst().sharedKey()).isEqualTo(text);
  }
}
