package dev.forkline.e2e.contract;

import static dev.forkline.e2e.rig.Reply.ok;
import static dev.forkline.e2e.rig.Terse.fill;
import static dev.forkline.e2e.rig.Terse.json;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.e2e.rig.Answer;
import dev.forkline.e2e.rig.Reply;
import dev.forkline.e2e.rig.Story;
import dev.forkline.e2e.rig.Tool;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What a write gets from the replies and the files that real tools and people produce. */
abstract class ExpressionStories extends Story {
  /** A runbook that reads the reply, and then has a step with these fields. */
  private String after(Reply reply, Tool page, String fields) {
    return runbook(
        "steps: [{id: 'a', tool: '%s'}, {id: 'b', tool: '%s', %s}]",
        read().answers(reply), page, fields);
  }

  @ParameterizedTest
  @CsvSource({"NaN,completed,0", "+Inf,completed,1", "-Inf,completed,0", "30d,failed,0"})
  void onlyASampleAboveTheThresholdPages(String sample, String status, int pages) {
    Tool page = write();
    String fields = "if: 'double(steps.a.v) > 5', args: {text: 'at ${{ double(steps.a.v) }}'}";
    start(after(ok("{v: '%s'}", sample), page, fields)).ends(status);

    assertThat(page.calls())
        .hasSize(pages)
        .allSatisfy(call -> assertAt(call.args(), "/text", "'at +Inf'"));
  }

  @Test
  void aFieldOfTextIsAnErrorAndNotAbsent() {
    Tool page = write();
    String fields = "args: {firing: '${{ steps.a.?firing.orValue(0) }}'}";
    JsonNode state = start(after(ok("'Please sign in'"), page, fields)).ends("failed");

    assertThat(state.at("/steps/1/error").asText()).contains("is a string");
    assertThat(page.calls()).isEmpty();
  }

  @Test
  void ordinaryRepliesCanBeWorkedWith() {
    Tool page = write();
    Reply reply =
        ok(
            """
            {load: 2, at: '2027-01-15T09:00:00+0100', pods: ['a', 'b'], log: '{"pod": "cart-1"}',
             lines: '{"n": 1}\\n{"n": 2}\\n'}\
            """);
    String fields =
        """
        args: {replicas: '${{ int(math.ceil(steps.a.load)) }}', pod: '${{ steps.a.pods[dyn(1)] }}',
          since: "${{ timestamp(steps.a.at) - duration('1d') }}", big: '${{ string(12345678.0) }}',
          from: '${{ json.decode(steps.a.log).pod }}',
          counts: '${{ json.decodeLines(steps.a.lines).map(line, line.n) }}'}\
        """;
    start(after(reply, page, fields)).ends("completed");

    assertThat(page.calls().getFirst().args())
        .isEqualTo(
            json(
                "{replicas: 2, pod: 'b', since: '2027-01-14T08:00:00Z', big: '12345678.0',"
                    + " from: 'cart-1', counts: [1, 2]}"));
  }

  @Test
  void aTimeCanBeRoundedDown() {
    String fields =
        "args: {at: '${{ workflow.started_at }}',"
            + " hour: \"${{ workflow.started_at.floor(duration('1h')) }}\"}";
    JsonNode args = start(after(ok("1"), write(), fields)).ends("completed").at("/steps/1/args");

    assertThat(Instant.parse(args.path("hour").asText()))
        .isEqualTo(Instant.parse(args.path("at").asText()).truncatedTo(ChronoUnit.HOURS));
  }

  @Test
  void yamlIsReadAsItWasMeant() {
    Tool page = tools.tool(fresh("tool"));
    api.put("/tools/" + page, "{effect: write, url: '" + page.url() + "'}").isCreated();
    String name = fresh("runbook");
    String yaml =
        """
        x-page: &page {tool: %s}
        deadline: 1h30m
        steps:
          - <<: *page
            id: a
            args:
              replicas: >
                ${{ 2 + 3 }}
        """;
    api.put("/runbooks/" + name, fill(yaml, page)).isCreated();
    start(name).ends("completed");

    assertThat(page.calls().getFirst().args()).isEqualTo(json("{replicas: 5}"));
  }

  @Test
  void anUnquotedSelectorIsRefused() {
    String yaml = "steps:\n- id: a\n  tool: %s\n  args:\n    query: {app=\"cart\"}\n";
    Answer answer = api.put("/runbooks/" + fresh("runbook"), fill(yaml, read())).is(400);

    assertThat(answer.json().toString()).contains("put it in quotes");
  }
}
