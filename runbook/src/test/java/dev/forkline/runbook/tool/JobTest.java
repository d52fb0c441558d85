package dev.forkline.runbook.tool;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.runbook.Json;
import dev.forkline.runbook.file.Documents;
import dev.forkline.runbook.file.Reading;
import dev.forkline.runbook.file.SourceFile;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class JobTest {
  private static final String TOOL =
      """
      kind: tool
      name: t
      effect: read
      url: http://127.0.0.1:1
      method: GET
      job:
        id: body.id
        poll: {path: "/${{ job_id }}", query: {index: "${{ args.index }}"}}
        done: body.done
      """;

  private static Reading read(String text) {
    return Documents.read(List.of(new SourceFile("t.yaml", text.getBytes(UTF_8))), null);
  }

  @Test
  void aJobsRequestsUseArguments() {
    Json source = read(TOOL).documents().getFirst().source();

    assertThat(Tool.of(source).argsUsed().part("index")).isNotNull();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          effect: read    | effect: write                                   | is for reads only
          method: GET     | mcp: {tool: x}                                  | does not apply to an MCP tool
          method: GET     | pages: {max: 2}                                 | needs a "fetch"
          method: GET     | path: /${{ job_id }}                            | does not exist here
          method: GET     | headers: {Host: a}                              | sets the header
          id: body.id     | every: 1s                                       | "id" is missing
          done: body.done | done: secrets.A                                 | does not exist here
          done: body.done | done: true~cancel: {method: DELETE, path: /all} | which job it is about
          done: body.done | done: true~every: 0s                            | at least 10ms
          poll: {         | 'poll: {method: DELETE, '                       | changes things
          poll: {         | 'poll: {url: x, '                               | unknown field
          """)
  void eachMistakeIsNamedOnce(String from, String to, String problem) {
    assertThat(read(TOOL.replace(from, to.replace("~", "\n  "))).problems())
        .singleElement()
        .asString()
        .contains(problem);
  }
}
