package dev.forkline.cli;

import static dev.forkline.cli.Shell.forkline;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@code forkline test} judges a job's result, and an MCP tool's error, as a worker does. */
class TrialJobsTest {
  private static final String JOB =
      """
      job:
        id: body.id
        poll: {path: "/poll/${{ job_id }}"}
        done: body.done
        fetch: {path: "/rows/${{ job_id }}", query: {page: "${{ args.?page }}"}}
      """;
  private static final String MCP = "mcp: {tool: t}\n";
  private static final String ROWS = "{status: 200, body: {rows: [1]}}";
  private static final String ERROR_THEN_ROWS = "{status: 500, body: {e: 1}}, " + ROWS;

  @TempDir Path directory;

  private void passes(String fields, String replies, String expect) throws IOException {
    Files.writeString(
        directory.resolve("r.yaml"),
        """
        kind: tool
        name: t
        effect: read
        url: http://127.0.0.1
        %s
        ---
        {kind: runbook, name: r, steps: [{id: a, tool: t}], output: "${{ steps.a }}"}
        """
            .formatted(fields));
    String test =
        "{runbook: r, tests: [{name: a, replies: {a: [%s]}, expect: %s}]}"
            .formatted(replies, expect);
    forkline("test", Files.writeString(directory.resolve("r.test.yaml"), test)).exits(0);
  }

  @Test
  void eachPageOfAResultTakesAReply() throws IOException {
    passes(
        JOB + "output: body.rows\npages: {max: 5, next: {page: '${{ body.?next }}'}}",
        "{status: 200, body: {rows: [1], next: b}}, {status: 200, body: {rows: [2]}}",
        "{output: [1, 2]}");
  }

  @Test
  void aResultThatHasExpiredIsNotAnEmptyOneUnlessTheOutputSaysSo() throws IOException {
    String tool = JOB + "outcome: \"status == 404 ? 'applied' : null\"\n";
    String gone = "{status: 404, body: {}}";

    passes(
        tool + "output: body.?rows.orValue([])",
        gone,
        "{status: failed, error: could not be fetched}");
    passes(tool + "output: 'status == 404 ? [] : body.rows'", gone, "{output: []}");
  }

  @Test
  void aSubmitHasAKey() throws IOException {
    String tool = JOB + "output: body.rows\n";

    passes(tool + "path: /submit/${{ idempotency_key }}", ROWS, "{output: [1]}");
    passes(tool + "body: {token: \"${{ 'a-' + idempotency_key }}\"}", ROWS, "{output: [1]}");
  }

  @Test
  void anMcpErrorFailsAReadUnlessItsOutcomeSaysOtherwise() throws IOException {
    passes(MCP, ERROR_THEN_ROWS, "{status: failed, error: the tool reports an error}");
    passes(
        MCP + "outcome: \"status == 500 ? 'not_applied' : null\"",
        ERROR_THEN_ROWS,
        "{output: {rows: [1]}}");
  }
}
