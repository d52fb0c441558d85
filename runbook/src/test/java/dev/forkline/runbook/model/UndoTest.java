package dev.forkline.runbook.model;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.runbook.Evaluated;
import dev.forkline.runbook.Fixtures;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.Limits;
import dev.forkline.runbook.lint.NewerSyntax;
import dev.forkline.runbook.scope.Scope;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class UndoTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          {id: a, tool: logs, undo: {tool: page}}                               | for writes only
          {id: a, wait: 1s, undo: {tool: page}}                                 | calls a tool
          {id: a, tool: page, undo: {tool: logs}}                               | an undo is a write
          {id: a, tool: page, undo: {}}                                         | "tool" is missing
          {id: a, tool: page, undo: page}                                       | an object
          {id: a, tool: page, undo: {tool: page, idempotency_key: k}}           | unknown field
          {id: a, tool: page, on_doubt: continue, undo: {tool: page}}           | whether to undo
          {id: a, tool: page, undo: {tool: page, args: {x: "${{ item }}"}}}     | does not exist here
          {id: a, tool: page, undo: {tool: page, args: {x: "${{ steps.a }}"}}}  | its own reply is output
          {id: a, tool: page, undo: {tool: page, args: {x: "${{ steps.b }}"}}}, {id: b, tool: logs} | comes later
          {id: a, tool: page, idempotency_key: k, idempotency_window: 1m, undo: {tool: page}} | may rest on
          {together: [{id: a, tool: page}, {id: b, tool: page, undo: {tool: page, args: {x: "${{ steps.a }}"}}}]} | leaves together
          """)
  void whatHasNoSafeMeaningIsRefused(String step, String why) {
    assertThat(Fixtures.problems("{kind: runbook, name: r, steps: [" + step + "]}"))
        .singleElement()
        .asString()
        .contains(why);
  }

  @Test
  void theArgumentsOfMembersAndUndosKeepTheirOrder() {
    Json source =
        Fixtures.runbook(
                """
        steps:
          - together:
              - {id: a, tool: page, args: {z: 1, a: 2}, undo: {tool: page, args: {y: 1, b: 2}}}
          - {id: b, tool: page, undo: {tool: page, args: {x: 1, c: 2}}}
        """)
            .source();
    assertThat(source.toString().replace('"', '\''))
        .contains("{'z':1,'a':2}", "{'y':1,'b':2}", "{'x':1,'c':2}");
    assertThat(
            NewerSyntax.in(
                Fixtures.runbook("steps: [{id: a, tool: page, undo: {tool: page}}]").source()))
        .contains("undo");
  }

  @Test
  void anItemThatWasNotSentAsTheListNowHasItIsNotUndone() {
    Runbook runbook =
        Fixtures.runbook(
            """
        steps:
          - id: a
            tool: page
            for_each: input.hosts
            args: {host: "${{ item }}"}
            undo: {tool: page, args: {back: "${{ item }}"}}
        """);
    Scope scope = runbook.firstScope("w", 0, Json.parse("{\"hosts\": [1, 2]}"));
    var entry =
        new Undo.ListEntry(
            Json.parse("[{\"host\": 9}, {\"host\": 2}]"), Json.parse("[0, 0]"), List.of());
    assertThat(requireNonNull(runbook.steps().getFirst().undo()).ofItems(scope, entry, 2))
        .containsExactly(
            new Undo.Due(1, Evaluated.of(Json.parse("{\"back\": 2}"))),
            new Undo.Due(0, Evaluated.failed("its list no longer has the item that was sent")));
  }

  @Test
  void itsArgumentsAreGivenUpAsSoonAsTheyAreTooLarge() {
    Runbook runbook =
        Fixtures.runbook(
            """
            steps:
              - id: w
                tool: page
                undo: {tool: page, args: {a: "${{ output }}", b: "${{ output }}", c: "${{ 1 / 0 }}"}}
            """);
    Json output = Fixtures.json("'" + "x".repeat(Limits.MAX_ARGS_BYTES / 2 + 1) + "'");

    Undo.Due due =
        requireNonNull(runbook.steps().getFirst().undo())
            .ofWrite(Fixtures.scope(runbook, "{}"), output);

    assertThat(due.args().error()).startsWith("\"args\" is");
  }
}
