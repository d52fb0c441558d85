package dev.forkline.cli;

import static dev.forkline.cli.Shell.forkline;
import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.cli.terminal.Exit;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.junit.jupiter.api.Test;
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

  @ParameterizedTest
  @CsvSource({"0, it cannot go on: why", "2, 'attempt 2 of a failed, and it is tried again: why'"})
  void aWorkflowThatIsSetAsideHasNoFailedAttempt(int attempts, String shown) throws IOException {
    String state =
        "{'id': 'w', 'status': 'running', 'steps': [],"
            + " 'retrying': {'step': 'a', 'attempts': "
            + attempts
            + ", 'reason': 'why'}}";
    try (var node = new StandInNode(_ -> state)) {
      assertThat(forkline("get", "w", "--address", node.address(), "--token", "t").out())
          .contains(shown);
    }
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

  @ParameterizedTest
  @CsvSource({"done, '{}, {}', 0", "abandoned, {}, 1"})
  void aGrowthIsFollowedPastANodeThatKnowsNothing(String stage, String shards, int exit)
      throws IOException {
    String status =
        "{'cluster_id': 'x', 'metadata': {'leader': 'c0'}, 'shards': [%s], 'growth': {'stage': '%s', 'to': 2}}";
    var answers =
        new ConcurrentLinkedQueue<>(
            List.of(
                status.formatted("{}", "copying"),
                "{'shards': [{}, {}]}",
                status.formatted(shards, stage)));
    try (var node = new StandInNode(_ -> answers.remove())) {
      forkline("grow", "--shards", "2", "--address", node.address(), "--token", "t").exits(exit);
    }
    assertThat(answers).isEmpty();
  }
}
