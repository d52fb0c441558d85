package dev.forkline.cli;

import static dev.forkline.cli.Shell.forkline;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ExplainCommandTest {
  private static final String TOOLS =
      """
      {kind: tool, name: logs, effect: read, url: "http://127.0.0.1", never_guess: {args: [user], output: [token]}}
      ---
      {kind: tool, name: load, effect: read, url: "http://127.0.0.1", share_for: 10s}
      ---
      {kind: tool, name: probe, effect: live-read, url: "http://127.0.0.1"}
      ---
      {kind: tool, name: scale, effect: write, url: "http://127.0.0.1"}
      ---
      {kind: tool, name: chat, effect: write, url: "http://127.0.0.1", affects: []}
      ---
      kind: runbook
      name: story
      steps:
      """;

  @TempDir Path directory;

  @Test
  void guessesCollapseAChainThatParallelReadsCannot() throws IOException {
    JsonNode said =
        explain(
            """
            - {id: a, tool: logs}
            - {id: aside, tool: logs}
            - {id: b, tool: logs, args: {q: "${{ steps.a.x }}"}}
            - {id: tell, tool: chat}
            - {id: c, tool: logs, args: {q: "${{ steps.aside.x }}"}}
            """);

    assertThat(said.at("/serial/time").asInt()).isEqualTo(5);
    assertThat(said.at("/parallel/path")).hasToString("[\"a\",\"b\",\"tell\"]");
    assertThat(said.at("/speculative/time").asInt()).isEqualTo(2);
    assertThat(said.path("brakes")).isEmpty();
  }

  @Test
  void aGroupTakesAsLongAsOneWriteExceptInSerialMode() throws IOException {
    JsonNode said =
        explain(
            """
            - {id: a, tool: logs}
            - together: [{id: b, tool: chat}, {id: c, tool: chat}, {id: d, tool: chat}]
            """);

    assertThat(said.at("/serial/time").asInt()).isEqualTo(4);
    assertThat(said.at("/parallel/time").asInt()).isEqualTo(2);
  }

  @Test
  void aGuessPassesAGuardThatParallelReadsWaitFor() throws IOException {
    JsonNode said =
        explain(
            """
            - {id: a, tool: logs}
            - {id: quiet, if: steps.a.hits == 0, end: completed}
            - {id: b, tool: logs}
            """);

    assertThat(said.at("/steps/1/kind").asText()).isEqualTo("end");
    assertThat(said.at("/parallel/time").asInt()).isEqualTo(2);
    assertThat(said.at("/speculative/time").asInt()).isEqualTo(1);
    assertThat(said.path("brakes")).isEmpty();
  }

  @Test
  void whatNoGuessCanPassIsNamed() throws IOException {
    JsonNode said =
        explain(
            """
            - {id: a, tool: logs}
            - {id: b, tool: logs, args: {q: "${{ steps.a.token }}"}}
            - {id: c, tool: logs, args: {user: "${{ steps.b.x }}"}}
            - {id: d, tool: probe}
            - {id: grow, tool: scale}
            - {id: e, tool: logs}
            """);

    assertThat(said.at("/speculative/time").asInt()).isEqualTo(6);
    assertThat(said.path("brakes").valueStream().map(JsonNode::asText))
        .containsExactly(
            "b needs the real output of a, because of never_guess.",
            "c needs the real output of b, because of never_guess.",
            "d waits for its turn, because probe is a live-read.",
            "e cannot start before the write grow ends."
                + " If scale cannot change what logs answers, say so with affects.");
  }

  @Test
  void onlyAReadThatHasNothingToDoWithAPollIsAdvisedToMoveAboveIt() throws IOException {
    JsonNode said =
        explain(
            """
            - {id: job, tool: logs}
            - {id: done, tool: logs, args: {q: "${{ steps.job.id }}"}, until: output.done, every: 2s}
            - {id: results, tool: logs, args: {q: "${{ steps.job.id }}"}}
            - {id: cpu, tool: logs}
            - {id: nap, wait: 1s}
            - {id: again, tool: logs}
            - {id: grow, tool: scale}
            - {id: grown, tool: logs, args: {q: "${{ steps.grow.id }}"}}
            """);

    assertThat(said.path("unmeasured")).hasToString("[\"done\"]");
    assertThat(said.path("brakes").valueStream().map(JsonNode::asText))
        .containsExactly(
            "done polls, and no guess shortens that. Each call after the first adds a pause of 2000 ms.",
            "results cannot start before the poll done ends.",
            "cpu cannot start before the poll done ends."
                + " If its answer does not depend on that step, move it up.",
            "again cannot start before the wait nap ends.",
            "grown cannot start before the write grow ends.");
  }

  @Test
  void saysWhatSharingGainsAndWhereItIsUnwise() throws IOException {
    JsonNode said =
        explain(
                """
            - {id: rounded, tool: load, args: {at: "${{ workflow.started_at.floor(duration('1m')) }}"}}
            - {id: exact, tool: load, args: {at: "${{ workflow.started_at }}"}}
            - {id: own, tool: load, args: {q: ["${{ workflow.id }}"]}}
            - {id: lines, tool: logs}
            - {id: cpu, tool: load}
            - {id: tell, tool: chat, args: {text: "${{ steps.rounded.x }}"}}
            - {id: grow, tool: scale, if: steps.cpu.x > 1}
            - {id: again, tool: load}
            """)
            .path("sharing");

    assertThat(said.path("unshared").asInt()).isEqualTo(6 * 30);
    assertThat(said.path("now").asInt()).isEqualTo(4 * 30 + 2);
    assertThat(said.path("possible").asInt()).isEqualTo(3 * 30 + 3);
    assertThat(said.path("advice").valueStream().map(JsonNode::asText))
        .satisfiesExactly(
            it -> assertThat(it).startsWith("exact could be shared if its time were rounded"),
            it -> assertThat(it).startsWith("own shares nothing"),
            it -> assertThat(it).isEqualTo("lines could be shared if logs had share_for."),
            it -> assertThat(it).startsWith("cpu decides grow, which can change its answer."),
            it ->
                assertThat(it)
                    .startsWith("again can use only calls that were sent after its own grow"));
  }

  @Test
  void printsAdviceWithItsSaving() throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("story.yaml"),
            TOOLS + "- {id: a, tool: chat}\n- {id: b, tool: chat}");

    assertThat(forkline("explain", "story", file).exits(0).out())
        .contains("1 call's time: Put a, b in one together");
  }

  @Test
  void tellsOfItsLockAndUndosAndGroupsNoWriteWithWhatItsUndoReads() throws IOException {
    JsonNode said =
        explain(
            """
    - {id: a, tool: scale, undo: {tool: scale}}
    - {id: b, tool: scale, undo: {tool: chat, args: {text: "${{ steps.a }}"}}}
    - {id: c, tool: chat, args: {text: "${{ steps.b }}"}}
    lock: {key: k}
    """);

    assertThat(said.path("safety").toString())
        .contains("it waits", "undoes b (by chat), then a (by scale)", "would stay: c");
    assertThat(said.toString()).doesNotContain("together");
  }

  private JsonNode explain(String steps) throws IOException {
    Path file = Files.writeString(directory.resolve("story.yaml"), TOOLS + steps);
    return forkline("explain", "story", file, "--json").exits(0).json();
  }
}
