package dev.forkline.cli;

import static dev.forkline.cli.Shell.forkline;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@code forkline test} reads a list's pages, and each reply, as a worker does. */
class TrialPagesTest {
  private static final String DEFINITIONS =
      """
      kind: tool
      name: list
      effect: read
      url: http://127.0.0.1
      pages: {max: 5, next: {group: "${{ body.?group }}", from: "${{ body.?from }}"}}
      outcome: "status == 404 ? 'applied' : null"
      output: "status == 404 ? [] : body.items"
      ---
      {kind: runbook, name: paged, steps: [{id: a, tool: list, args: {from: start}}]}
      """;

  @TempDir Path directory;

  private String run(String replies, String expect, int exit) throws IOException {
    Files.writeString(directory.resolve("paged.yaml"), DEFINITIONS);
    String test =
        "{runbook: paged, tests: [{name: a, replies: {a: [%s]}, expect: %s}]}"
            .formatted(replies, expect);
    return forkline("test", Files.writeString(directory.resolve("paged.test.yaml"), test))
        .exits(exit)
        .out();
  }

  @Test
  void aCursorThatHasExpiredFailsTheRead() throws IOException {
    run(
        "{status: 200, body: {items: [1], from: x}}, {status: 404, body: {}}",
        "{status: failed, error: HTTP 404}",
        0);
  }

  @Test
  void aPartOfACursorIsNotLeftOverFromThePageBefore() throws IOException {
    run(
        """
        {args: {from: start}, status: 200, body: {items: [1], group: a, from: x}},
        {args: {group: a, from: x}, status: 200, body: {items: [2], group: b}},
        {args: {group: b, from: start}, status: 200, body: {items: [3]}}""",
        "{steps: {a: {output: [1, 2, 3]}}}",
        0);
  }

  @Test
  void aReplyKeepsTheOrderOfItsKeys() throws IOException {
    String wrong = "{steps: {a: {output: 0}}}";
    String got = "got [{\"time\":1,\"host\":2}]";

    assertThat(run("{status: 200, body: {items: [{time: 1, host: 2}]}}", wrong, 1)).contains(got);
    assertThat(run("{output: [{time: 1, host: 2}]}", wrong, 1)).contains(got);
  }
}
