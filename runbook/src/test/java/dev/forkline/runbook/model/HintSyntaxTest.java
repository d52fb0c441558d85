package dev.forkline.runbook.model;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.runbook.Fixtures;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.file.Documents;
import dev.forkline.runbook.file.Reading;
import dev.forkline.runbook.file.SourceFile;
import dev.forkline.runbook.lint.NewerSyntax;
import dev.forkline.runbook.tool.Tool;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HintSyntaxTest {
  private static Reading read(String step) {
    String text =
        """
        {kind: tool, name: logs, effect: read, url: "http://127.0.0.1"}
        ---
        {kind: tool, name: peek, effect: read, url: "http://127.0.0.1", method: GET, query: {q: "${{ args.q }}"}}
        ---
        {kind: tool, name: probe, effect: live-read, url: "http://127.0.0.1"}
        ---
        {kind: tool, name: page, effect: write, url: "http://127.0.0.1"}
        ---
        {kind: runbook, name: book, steps: [{id: a, %s}]}
        """
            .formatted(step);
    return Documents.read(List.of(new SourceFile("book.yaml", text.getBytes(UTF_8))), Map.of());
  }

  @Test
  void itsToolBelongsToTheRunbookAndItWaitsForTheEndOfAnUpgrade() {
    Reading reading = read("tool: logs, hint: {tool: peek, args: {q: 1}}");
    Json source = reading.documents().getLast().source();

    assertThat(Runbook.of(source).tools()).containsExactly("logs", "peek");
    assertThat(NewerSyntax.in(source)).contains("hint");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          tool: logs, hint: {tool: page}                               | is a write
          tool: logs, hint: {tool: probe}                              | is a live-read
          tool: logs, hint: {tool: pek}                                | unknown tool
          tool: page, hint: {tool: logs}                               | is for reads only
          wait: 1s, hint: {tool: logs}                                 | only for a step that calls a tool
          tool: logs, for_each: [1], hint: {tool: logs}                | cannot go with
          tool: logs, until: output.done, hint: {tool: logs}           | cannot go with
          tool: logs, hint: {tool: peek, args: {q: 1, last: 1m}}       | never uses the argument
          tool: logs, hint: {tool: peek, args: {q: "${{ steps.a }}"}}  | this step itself
          """)
  void oneWithNoSafeMeaningIsRefused(String step, String reason) {
    assertThat(read(step).problems()).singleElement().asString().contains(reason);
  }

  @Test
  void aHintThatIsSentAMarkedValueMayRepeatItThoughItsStepIsNot() {
    Runbook runbook =
        Fixtures.runbook(
            """
            steps:
              - {id: a, tool: logs}
              - {id: b, tool: logs, hint: {tool: logs, args: {as: "${{ steps.a.token }}"}}}
            """);
    Tool tool = Fixtures.tool("effect: read\nurl: http://h\nnever_guess: {output: [token]}");
    var marked = new MarkedValues(_ -> tool, runbook.steps());
    Step step = runbook.steps().getLast();

    assertThat(marked.feed(step)).isFalse();
    assertThat(marked.feed(requireNonNull(step.hint()))).isTrue();
  }
}
