package dev.forkline.runbook.model;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.runbook.Fixtures;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.key.KeyedStep;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WriteGroupTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          {together: []}                                                     | 1 to 100 members
          {together: {id: a, tool: page}}                                    | a list
          {together: [7]}                                                    | an object
          {id: g, together: [{id: a, tool: page}]}                           | no other field
          {together: [{together: [{id: a, tool: page}]}]}                    | cannot hold another
          {together: [{id: a, tool: logs}]}                                  | is a read
          {together: [{id: a, wait: 1s}]}                                    | must be a write
          {together: [{id: a, tool: page, for_each: [1]}]}                   | give it at_once
          {together: [{id: a, tool: page}, {id: a, tool: page}]}             | already has this id
          {together: [{id: a, tool: page}, {id: b, tool: page, if: steps.a}]} | leaves together
          {together: [{id: a, tool: page, if: steps.b}, {id: b, tool: page}]} | step "a"
          {id: a, tool: page, at_once: 2}                                    | without "for_each"
          {id: a, tool: logs, for_each: [1], at_once: 2}                     | for writes only
          {id: a, tool: page, for_each: [1], at_once: 0}                     | from 1 to 100
          {id: a, tool: page, for_each: [1], at_once: 101}                   | from 1 to 100
          """)
  void whatHasNoSafeMeaningIsRefused(String step, String why) {
    assertThat(Fixtures.problems("{kind: runbook, name: r, steps: [" + step + "]}"))
        .singleElement()
        .asString()
        .contains(why);
  }

  @Test
  void aMembersKeyIsFoundAndAGroupWaitsForTheUpgrade() {
    Json source =
        Fixtures.runbook(
                """
        steps:
          - together:
              - {id: a, tool: page}
              - {id: b, tool: page, idempotency_key: k, idempotency_window: 1m}
        """)
            .source();

    assertThat(KeyedStep.in(Stream.of(source)))
        .extracting(it -> it.step().id())
        .containsExactly("b");
  }
}
