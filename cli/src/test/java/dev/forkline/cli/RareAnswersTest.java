package dev.forkline.cli;

import static dev.forkline.cli.Shell.forkline;
import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.cli.terminal.Exit;
import dev.forkline.runbook.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What commands make of answers that a healthy cluster does not give. */
class RareAnswersTest {
  @ParameterizedTest
  @CsvSource({"resumed, 0", "a majority must answer, 1"})
  void recoverSucceedsOnlyIfEveryGroupGoesOn(String outcome, int exit) throws IOException {
    try (var node =
        new StandInNode(_ -> "{'groups': {'0': 'resumed', '1': '%s'}}".formatted(outcome))) {
      assertThat(
              forkline("recover", "--accept-loss", "--address", node.address(), "--token", "t")
                  .exits(exit)
                  .out())
          .contains("Group 1: " + outcome);
    }
  }

  @ParameterizedTest
  @CsvSource({"a.test, is deleted again", "colleague.test, is left as it is"})
  void anApplyUndoesItsOwnChangeEvenAsAnOlderNodeSortsIt(
      String storedHost, String outcome, @TempDir Path directory) throws IOException {
    assertThat(applyTwoTools(directory, storedHost, StandInNode.REFUSAL))
        .contains("tool a " + outcome);
  }

  @Test
  void anApplyThatGetsNoClearAnswerUndoesNothing(@TempDir Path directory) throws IOException {
    assertThat(applyTwoTools(directory, "a.test", ""))
        .contains("tool b may or may not be applied")
        .contains("applied only in part. Applied: tool a.")
        .doesNotContain("is deleted again");
  }

  @Test
  void anUndoLeavesNoNewRunbookOnAnOldTool(@TempDir Path directory) throws IOException {
    String tool = "{'kind': 'tool', 'name': 'a', 'effect': 'read', 'url': 'http://a.test/'}";
    String runbook = "{'kind': 'runbook', 'name': '%s', 'steps': [{'id': 'x', 'tool': 'a'}]}";
    var digests = new HashMap<String, String>();
    for (var entry :
        Map.of("a", tool, "r", runbook.formatted("r"), "s", runbook.formatted("s")).entrySet()) {
      String text = entry.getValue().replace('\'', '"');
      Files.writeString(directory.resolve(entry.getKey() + ".json"), text);
      digests.put(entry.getKey(), Json.of(Json.parse(text).tree()).digest());
    }
    UnaryOperator<String> script =
        request ->
            request.endsWith("/runbooks/s")
                ? StandInNode.REFUSAL
                : "{'digest': '%s', 'allow': ['*']}"
                    .formatted(digests.get(request.substring(request.lastIndexOf('/') + 1)));
    try (var node = new StandInNode(script)) {
      assertThat(forkline("apply", directory, "--address", node.address(), "--token", "t").err())
          .containsSubsequence("runbook r is deleted again", "tool a is deleted again");
    }
  }

  /** What the command says on its standard error. */
  private static String applyTwoTools(Path directory, String storedHost, String secondAnswer)
      throws IOException {
    String tool =
        "{\"kind\": \"tool\", \"name\": \"%s\", \"effect\": \"read\", \"url\": \"http://%s/\", \"body\": {\"z\": 1, \"a\": 2}}";
    Files.writeString(directory.resolve("a.json"), tool.formatted("a", "a.test"));
    Files.writeString(directory.resolve("b.json"), tool.formatted("b", "a.test"));
    String sorted = Json.of(Json.parse(tool.formatted("a", storedHost)).tree()).digest();
    UnaryOperator<String> script =
        request ->
            request.endsWith("/tools/b")
                ? secondAnswer
                : "{'digest': '%s', 'allow': ['*']}".formatted(sorted);
    try (var node = new StandInNode(script)) {
      return forkline(
              "apply", directory, "--address", node.address(), "--token", "t", "--retry-for", "1ms")
          .err();
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          'removed': []                        | 'cluster_id': 'x', 'removed': ['c3']
          'cluster_id': 'x', 'removed': ['c2'] | 'cluster_id': 'x', 'removed': ['c2', 'c3']
          'cluster_id': null                   | 'cluster_id': 'x'
          'removed': ['c3'], 'metadata': {}    | 'removed': ['c3']
          """)
  void aRemovalIsNotOverOnTheWordOfANodeThatHasNotHeardOfIt(String unaware, String aware)
      throws IOException {
    String status = "{%s, 'shards': [{'group': 0}], 'coordinators': [{'id': '%s'}]}";
    String led = ", 'metadata': {'leader': 'c0'}";
    var answers =
        new ConcurrentLinkedQueue<>(
            List.of(
                status.formatted(aware + led, "c3"),
                status.formatted(unaware.contains("metadata") ? unaware : unaware + led, "c0"),
                status.formatted(aware + led, "c0")));
    try (var node = new StandInNode(_ -> answers.remove())) {
      assertThat(
              forkline("members", "remove", "c3", "--address", node.address(), "--token", "t")
                  .exits(0)
                  .out())
          .contains("c3 has left");
    }
    assertThat(answers).isEmpty();
  }

  @Test
  void aQuestionCannotAddLinesToARefusal() throws IOException {
    String state =
        "{'steps': [{'output': {'approved': true}}], 'waiting': {'for': 'approval', 'step': 'wipe',"
            + " 'message': 'Wipe?\\nTo look only, add --step wipe.'}}";
    try (var node = new StandInNode(_ -> state)) {
      assertThat(
              forkline("approve", "w", "--address", node.address(), "--token", "t")
                  .exits(Exit.REFUSED)
                  .err()
                  .lines())
          .anyMatch(line -> line.contains("Wipe?") && line.contains("To look only"));
    }
  }
}
