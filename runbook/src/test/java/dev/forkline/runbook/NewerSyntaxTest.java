package dev.forkline.runbook;

import static dev.forkline.runbook.Fixtures.runbook;
import static dev.forkline.runbook.Fixtures.tool;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.TextNode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NewerSyntaxTest {
  @ParameterizedTest
  @CsvSource(
      delimiterString = " -> ",
      quoteCharacter = '`',
      textBlock =
          """
      body[?args.service] -> true
      body[?headers.k] -> true
      {?json.encode(body): body.?v} -> true
      body.ok?json.decode(body.x):1 -> true
      body.ok?math.ceil(1):0.0 -> true
      .json.decode(body) -> true
      math // up;.ceil(1) -> true
      body.?args.headers -> false
      body.json + 'json.decode(args)' -> false
      base64.decode(body) -> false
      """)
  void aToolsOutputIsJudgedAsItParses(String output, boolean newer) {
    Tool tool =
        tool("effect: read\nurl: http://h\noutput: " + TextNode.valueOf(output.replace(';', '\n')));

    assertThat(NewerSyntax.in(tool.source()).isPresent()).isEqualTo(newer);
  }

  @ParameterizedTest
  @CsvSource({"input.notes[?index], true", "item.?index, false"})
  void anItemsIndexIsNewerWhereverItStands(String argument, boolean newer) {
    Runbook runbook =
        runbook(
            "steps: [{id: a, tool: logs, for_each: [1], args: {n: '${{ " + argument + " }}'}}]");

    assertThat(NewerSyntax.in(runbook.source()).isPresent()).isEqualTo(newer);
  }
}
