package dev.forkline.runbook.model;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.forkline.runbook.Fixtures;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.file.Documents;
import dev.forkline.runbook.file.SourceFile;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RunbookLockTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          lock: {}                               | wait     | "key" is missing
          lock: site                             | wait     | an object
          lock: {key: ""}                        | wait     | is empty
          lock: {key: [1]}                       | wait     | a string
          lock: {key: k, if_busy: fail}          | wait     | one of wait, skip
          lock: {key: "${{ workflow.id }}"}      | wait     | does not exist here
          lock: {key: "${{ steps.a }}"}          | wait     | does not exist here
          lock: {key: k}, prepare: true          | wait     | before the lock is won
          lock: {key: k}, prepare: all           | wait     | before the lock is won
          lock: {key: k}, prepare: false         | continue | under the next holder
          """)
  void whatHasNoSafeMeaningIsRefused(String fields, String onDoubt, String why) {
    String runbook =
        "{kind: runbook, name: r, %s, steps: [{id: a, tool: page, on_doubt: %s}]}"
            .formatted(fields, onDoubt);
    assertThat(Fixtures.problems(runbook)).singleElement().asString().contains(why);
  }

  @Test
  void aKeyReadsDefaultsAndTakesNoNull() {
    RunbookLock lock =
        requireNonNull(
            Fixtures.runbook(
                    """
        inputs: {site: any, port: {type: integer, default: 443}}
        lock: {key: "${{ input.site }}:${{ input.port }}"}
        steps: [{id: a, tool: page}]
        """)
                .lock());
    assertThat(lock.keyFor(Json.parse("{\"site\": \"shop\"}"))).isEqualTo("shop:443");
    assertThatThrownBy(() -> lock.keyFor(Json.parse("{\"site\": null}")))
        .hasMessageContaining("a null");
    assertThatThrownBy(() -> lock.keyFor(Json.parse("{\"site\": \"" + "x".repeat(1024) + "\"}")))
        .hasMessageContaining("1 to 1024");
  }

  @Test
  void aKeyThatWouldBeStoredAsAnotherIsRefused() {
    RunbookLock lock =
        requireNonNull(
            Fixtures.runbook("lock: {key: '${{ input.site }}'}\nsteps: [{id: a, tool: page}]")
                .lock());

    assertThat(lock.keyFor(Json.parse("{\"site\": \"\\ud83d\\ude00\"}"))).isEqualTo("😀");
    assertThatThrownBy(() -> lock.keyFor(Json.parse("{\"site\": \"\\ud83d\"}")))
        .hasMessageContaining("half a surrogate pair");
  }

  @ParameterizedTest
  @CsvSource({
    "input.site, 3",
    "site/input.site, 3",
    "input['site'], 3",
    "{{ input.site }}, 3",
    "${input.site}, 3",
    "${{ input.site }}, 0",
    "site, 0",
    "user-input.example.com, 0",
    "input, 0"
  })
  void aKeyOrLabelThatOnlyLooksLikeAnExpressionIsSuspect(String text, int warnings) {
    String yaml =
        """
        kind: runbook
        name: r
        lock: {key: "@"}
        labels: {site: "@"}
        steps: [{id: a, tool: page, args: {say: "@"}, idempotency_key: "@", idempotency_window: 1h}]
        """
            .replace("@", text);
    var file = new SourceFile("f.yaml", yaml.getBytes(UTF_8));

    assertThat(Documents.suspects(List.of(file), Fixtures.read(yaml)))
        .hasSize(warnings)
        .allMatch(it -> it.toString().contains("the same for every workflow"));
  }
}
