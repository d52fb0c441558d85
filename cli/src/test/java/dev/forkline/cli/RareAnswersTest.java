package dev.forkline.cli;

import static dev.forkline.cli.Shell.forkline;
import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.cli.terminal.Exit;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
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

  @Test
  void anApplyIsUndoneThoughAnOlderNodeHasStoredAnotherText(@TempDir Path directory)
      throws IOException {
    String tool = "{kind: tool, name: %s, effect: read, url: 'http://a.test/'}\n";
    Path file =
        Files.writeString(
            directory.resolve("tools.yaml"), tool.formatted("a") + "---\n" + tool.formatted("b"));
    UnaryOperator<String> script =
        request -> request.endsWith("/tools/b") ? "" : "{'digest': 'its own', 'allow': ['*']}";
    try (var node = new StandInNode(script)) {
      assertThat(
              forkline(
                      "apply",
                      file,
                      "--address",
                      node.address(),
                      "--token",
                      "t",
                      "--retry-for",
                      "1ms")
                  .err())
          .contains("tool a is deleted again");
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
}
