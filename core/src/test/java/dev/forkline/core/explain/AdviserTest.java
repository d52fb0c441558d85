package dev.forkline.core.explain;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import dev.forkline.core.state.Program;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.file.Document;
import dev.forkline.runbook.file.Documents;
import dev.forkline.runbook.file.Reading;
import dev.forkline.runbook.file.SourceFile;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class AdviserTest {
  private static final String TOOLS =
      """
      {kind: tool, name: logs, effect: read, url: "http://127.0.0.1"}
      ---
      {kind: tool, name: probe, effect: live-read, url: "http://127.0.0.1"}
      ---
      {kind: tool, name: model, effect: read, url: "http://127.0.0.1", never_guess: {args: [prompt]}}
      ---
      {kind: tool, name: desk, effect: write, url: "http://127.0.0.1"}
      ---
      {kind: tool, name: chat, effect: write, url: "http://127.0.0.1", affects: []}
      ---
      kind: runbook
      name: story
      """;

  private static final String STATISTICS =
      """
      {"tools": [{"name": "logs", "calls": 1, "tool_ms": 4000}, {"name": "probe", "calls": 1, "tool_ms": 100},
                 {"name": "desk", "calls": 1, "tool_ms": 1500}, {"name": "chat", "calls": 1, "tool_ms": 400}],
       "runbooks": [{"name": "story",
         "repeated_steps": [{"id": "each", "mean_calls": 10, "mean_ms": 4000}],
         "steps": [{"id": "each", "median_ms": 4000},
                   {"id": "usual", "results": 9, "accuracy": 0.9,
                    "parts": [{"uses": "steps.usual.x", "results": 9, "accuracy": 0.9}]}]}]}
      """;

  @Test
  void neighboursThatDoNotReadEachOtherGoTogether() {
    assertThat(
            advice(
                """
                steps:
                - {id: record, tool: desk}
                - {id: room, tool: desk, args: {of: "${{ steps.record.id }}"}}
                - together: [{id: page, tool: chat}, {id: tell, tool: chat}]
                - {id: note, tool: desk, args: {in: "${{ steps.room.id }}"}}
                """))
        .containsExactly("together [room, page, tell] 400");
  }

  @Test
  void aLoopOfWritesGoesFiveAtOnce() {
    String loop = "steps: [{id: each, tool: chat, for_each: input.all%s}]";

    assertThat(advice(loop.formatted(""))).containsExactly("at_once [each] 3200");
    assertThat(advice(loop.formatted(", at_once: 2"))).isEmpty();
  }

  @Test
  void aMissingAffectsCountsOnlyIfItHoldsBackAReadThatDoesNotUseTheWrite() {
    String steps = "steps: [{id: open, tool: desk}, {id: look, tool: logs, args: {of: '%s'}}]";

    assertThat(advice(steps.formatted("cart"))).containsExactly("affects [look] 1500");
    assertThat(advice(steps.formatted("${{ steps.open.id }}"))).isEmpty();
  }

  @Test
  void aPageMovesAboveTheReadsThatItDoesNotUseButNoFurther() {
    List<Suggestion> advice =
        advice(
            """
            prepare: all
            steps:
            - {id: who, tool: logs}
            - {id: why, tool: logs, args: {of: "${{ steps.who.x }}"}}
            - {id: page, tool: chat, args: {to: "${{ steps.who.x }}"}}
            """,
            Json.parse(STATISTICS).tree());

    assertThat(advice).singleElement().extracting(Suggestion::savesMillis).isEqualTo(400L);
    assertThat(advice.getFirst().text())
        .startsWith("Move page above why,")
        .contains("4.0 s sooner");
  }

  @Test
  void neitherAFixNorAWriteBehindAPollOrAnApprovalIsMoved() {
    assertThat(
            advice(
                """
                steps:
                - {id: sure, approval: {message: Go on}}
                - {id: page, tool: chat}
                - {id: calm, tool: logs, until: output.calm}
                - {id: tell, tool: chat}
                - {id: look, tool: logs}
                - {id: fix, tool: desk}
                """))
        .isEmpty();
  }

  @Test
  void preparingSavesTheFirstReadsAndWithAllThoseBehindAPage() {
    String steps =
        """
        steps:
        - {id: a, tool: logs}
        - {id: page, tool: chat, args: {to: "${{ steps.a.x }}"}}
        - {id: b, tool: logs, args: {of: "${{ steps.a.x }}"}}
        """;

    assertThat(advice(steps)).containsExactly("prepare [a, b] 7600");
    assertThat(advice("prepare: true\n" + steps)).containsExactly("prepare [a, b] 3600");
    assertThat(advice("prepare: all\n" + steps)).isEmpty();
  }

  @Test
  void whatGuessesAlreadySaveIsNotPromisedAgain() {
    assertThat(
            advice(
                "steps: [{id: usual, tool: logs}, {id: b, tool: logs, args: {of: '${{ steps.usual.x }}'}}]"))
        .containsExactly("prepare [usual, b] 4000");
  }

  @Test
  void aRunbookThatWouldBeRefusedIsNotToldToPrepare() {
    assertThat(
            advice(
                "steps: [{id: a, tool: logs}, {id: b, tool: probe, args: {at: '${{ workflow.started_at }}'}}]"))
        .isEmpty();
  }

  @Test
  void aPromptIsMarkedUnlessItIsOrItsGuessesHold() {
    String steps =
        "prepare: true\nsteps: [{id: %1$s, tool: logs}, {id: think, tool: %2$s, args: {prompt: '${{ steps.%1$s.x }}'}}]";

    assertThat(advice(steps.formatted("a", "logs"))).containsExactly("never_guess [think] null");
    assertThat(advice(steps.formatted("a", "model"))).isEmpty();
    assertThat(advice(steps.formatted("usual", "logs"))).isEmpty();
  }

  @Test
  void withoutAClusterItCountsCalls() {
    assertThat(
            advice("steps: [{id: a, tool: chat}, {id: b, tool: chat}]", MissingNode.getInstance()))
        .singleElement()
        .extracting(Suggestion::savesMillis, Suggestion::savesCalls)
        .containsExactly(null, 1L);
  }

  private static List<String> advice(String runbook) {
    return advice(runbook, Json.parse(STATISTICS).tree()).stream()
        .map(it -> it.kind() + " " + it.steps() + " " + it.savesMillis())
        .toList();
  }

  private static List<Suggestion> advice(String runbook, JsonNode statistics) {
    var file = new SourceFile("story.yaml", (TOOLS + runbook).getBytes(UTF_8));
    Reading reading = Documents.read(List.of(file), Map.of());
    assertThat(reading.problems()).isEmpty();
    List<Document> all = reading.documents();
    Map<String, Json> tools =
        all.subList(0, all.size() - 1).stream()
            .collect(Collectors.toMap(Document::name, Document::source));
    return Explanation.of(Program.of(all.getLast().source(), tools), statistics).advice();
  }
}
