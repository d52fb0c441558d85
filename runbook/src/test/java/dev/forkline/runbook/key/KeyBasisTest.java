package dev.forkline.runbook.key;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.runbook.Json;
import dev.forkline.runbook.model.Runbook;
import dev.forkline.runbook.tool.Tool;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class KeyBasisTest {
  private static final Tool LOOK =
      Tool.of(
          json(
              """
              {'kind': 'tool', 'name': 't', 'effect': 'read', 'url': 'http://127.0.0.1/',
               'output': {'team': '${{ body.team }}', 'bad': '${{ body.?n == 1 }}', 'q': '${{ args.q }}'}}
              """));

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          input.service         | [1]                   | PLAIN
          steps.look.team       | [1]                   | PLAIN
          item                  | input.all             | PLAIN
          input.?team.orValue(1) | [1]                  | COMPUTED
          string(input.at)      | [1]                   | COMPUTED
          steps.look.bad        | [1]                   | DERIVED
          steps.look.q          | [1]                   | DERIVED
          item                  | input.all.map(a, a.x) | DERIVED
          index                 | steps.look.bad        | DERIVED
          """)
  void aKeyIsJudgedByAllThatItReads(String key, String list, KeyBasis basis) {
    String forEach = list.startsWith("[") ? list : "'" + list + "'";
    Runbook runbook =
        Runbook.of(
            json(
                """
                {'name': 'r', 'steps': [{'id': 'look', 'tool': 't', 'args': {'q': '${{ input.?q == 1 }}'}},
                  {'id': 'w', 'tool': 'w', 'for_each': %s, 'idempotency_window': '1m',
                   'idempotency_key': 'k/${{ item }}/${{ %s }}'}]}
                """
                    .formatted(forEach, key)));

    assertThat(KeyBasis.of(runbook, runbook.steps().getLast(), _ -> LOOK)).isEqualTo(basis);
  }

  private static Json json(String text) {
    return Json.parse(text.replace('\'', '"'));
  }
}
