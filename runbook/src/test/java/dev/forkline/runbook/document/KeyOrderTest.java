package dev.forkline.runbook.document;

import static dev.forkline.runbook.Fixtures.json;
import static dev.forkline.runbook.Fixtures.runbook;
import static dev.forkline.runbook.Fixtures.scope;
import static dev.forkline.runbook.Fixtures.tool;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.runbook.Json;
import dev.forkline.runbook.call.RequestBuilder;
import dev.forkline.runbook.call.RequestException;
import dev.forkline.runbook.call.ToolRequest;
import dev.forkline.runbook.expression.Dialect;
import dev.forkline.runbook.model.Demand;
import dev.forkline.runbook.model.Runbook;
import dev.forkline.runbook.model.Step;
import dev.forkline.runbook.scope.Scope;
import dev.forkline.runbook.tool.Tool;
import java.net.URLDecoder;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An object reaches a tool with its keys as they were written, in a workflow of today's rules. */
class KeyOrderTest {
  private static final String WRITTEN = "{\"time\":1,\"host\":2}";
  private static final String SORTED = "{\"host\":2,\"time\":1}";
  private static final String READ = "effect: read\nurl: http://a.example\n";

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{time: 1, host: 2}",
        "{time: '${{ 1 }}', host: 2}",
        "\"${{ {'time': 1, 'host': 2} }}\"",
        "'${{ input.given }}'",
        "'${{ input.usual }}'",
        "'${{ item }}'",
        "'${{ steps.a.sort }}'",
        "'${{ steps.a.?none.orValue(input.given) }}'",
        "'${{ [steps.a].filter(it, it.sort.time == 1).map(it, it.sort)[0] }}'",
        "'${{ json.decode(steps.a.text) }}'"
      })
  void inAnArgument(String sort) {
    Runbook runbook =
        runbook(
            """
            inputs: {given: object, usual: {type: object, default: {time: 1, host: 2}}}
            steps:
              - {id: a, tool: logs}
              - {id: b, tool: logs, for_each: [{time: 1, host: 2}], args: {sort: %s, limit: 5}}
            """
                .formatted(sort));
    Scope scope =
        scope(
            runbook,
            runbook.checkInput(json("{'given':" + WRITTEN + "}")).toString(),
            "{'sort':" + WRITTEN + ",'text':'" + WRITTEN.replace("\"", "\\\"") + "'}");
    Step step = runbook.steps().getLast();

    assertThat(((Demand.Calls) step.evaluate(scope)).items().getFirst().args())
        .hasToString("{\"sort\":" + WRITTEN + ",\"limit\":5}");
    assertThat(((Demand.Calls) step.evaluate(scope.in(Dialect.ORIGINAL))).items().getFirst().args())
        .hasToString("{\"limit\":5,\"sort\":" + SORTED + "}");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "body: {time: '${{ args.sort.time }}', host: 2}",
        "body: ['${{ args.sort }}']",
        "query: {sort: {time: 1, host: 2}}\nbody: null",
        "form: {sort: '${{ args.sort }}'}"
      })
  void inARequest(String fields) throws RequestException {
    Step step = runbook("steps: [{id: a, tool: logs, retry_for: 1s}]").steps().getFirst();
    Tool tool = step.limits(tool(READ + fields)).tool();

    assertThat(sent(tool, Dialect.REVISED)).contains(WRITTEN);
    assertThat(sent(tool, Dialect.ORIGINAL)).contains(SORTED);
  }

  private static String sent(Tool tool, Dialect dialect) throws RequestException {
    ToolRequest request =
        RequestBuilder.build(tool, dialect, json("{'sort':" + WRITTEN + "}"), null, _ -> null);
    return URLDecoder.decode(request.target() + new String(request.body(), UTF_8), UTF_8);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "args: {time: 1, host: 2}",
        "args: {time: '${{ 1 }}', none: '${{ input.?none }}', host: 2}",
        "args: \"${{ {'time': 1, 'host': 2} }}\"",
        "args: '${{ item }}', for_each: [{time: 1, host: 2}]"
      })
  void inTheNamesOfArgumentsThatAreTheBody(String fields) throws RequestException {
    Runbook runbook = runbook("steps: [{id: a, tool: logs, " + fields + "}]");

    for (Tool tool : List.of(tool(READ), tool(READ + "body: '${{ args }}'"))) {
      assertThat(body(runbook, tool, Dialect.REVISED)).isEqualTo(WRITTEN);
      assertThat(body(runbook, tool, Dialect.ORIGINAL)).isEqualTo(SORTED);
    }
  }

  @Test
  void inTheNamesOfANoticesArguments() {
    Runbook runbook =
        runbook("steps: [{id: a, tool: logs}]\non_failure: {tool: page, args: {time: 1, host: 2}}");

    assertThat(requireNonNull(runbook.onFailure()).args(scope(runbook, "{}"), "a", "why").value())
        .hasToString(WRITTEN);
  }

  @Test
  void inTheNamesOfASharedReadsArguments() throws RequestException {
    Runbook runbook = runbook("steps: [{id: a, tool: logs, args: {time: 1, host: 2}}]");

    assertThat(body(runbook, tool(READ + "share_for: 10s"), Dialect.REVISED)).isEqualTo(WRITTEN);
  }

  @Test
  void aDefinitionThatWasStoredSortedKeepsItsDigestAndItsBytes() throws RequestException {
    Json stored =
        json(
            "{'kind':'runbook','name':'r','steps':[{'args':"
                + SORTED
                + ",'id':'a','tool':'logs'}]}");

    assertThat(Runbook.of(stored).digest()).isEqualTo(stored.digest());
    assertThat(KeyOrder.ofDefinition(stored.tree())).isEqualTo(stored);
    assertThat(body(Runbook.of(stored), tool(READ), Dialect.REVISED)).isEqualTo(SORTED);
  }

  private static String body(Runbook runbook, Tool tool, Dialect dialect) throws RequestException {
    Demand demand = runbook.steps().getFirst().evaluate(scope(runbook, "{}").in(dialect));
    Json args = ((Demand.Calls) demand).items().getFirst().args();
    return new String(RequestBuilder.build(tool, dialect, args, null, _ -> null).body(), UTF_8);
  }

  @Test
  void aDefinitionIsAnotherOnlyIfItsArgumentsHaveAnotherOrder() {
    Runbook runbook = runbook("steps: [{id: a, tool: logs, args: {b: {y: 1, x: 2}, a: 1}}]");

    assertThat(runbook("steps: [{args: {b: {y: 1, x: 2}, a: 1}, tool: logs, id: a}]"))
        .isEqualTo(runbook);
    assertThat(runbook("steps: [{id: a, tool: logs, args: {a: 1, b: {y: 1, x: 2}}}]"))
        .isNotEqualTo(runbook);
    assertThat(runbook("steps: [{id: a, tool: logs, args: {b: {x: 2, y: 1}, a: 1}}]"))
        .isNotEqualTo(runbook);
    assertThat(runbook("steps: [{id: a, tool: logs, args: {a: 1, b: {x: 2, y: 1}}}]").source())
        .as("as it was stored before")
        .isEqualTo(Json.of(runbook.source().tree()));
  }

  @Test
  void aLoopAndATextStillHaveTheKeysSorted() {
    Runbook runbook =
        runbook(
            "steps: [{id: a, tool: logs}]\noutput: ['${{ input.map(k, k) }}', 'is ${{ input }}']");

    assertThat(runbook.output(scope(runbook, WRITTEN, "{}")).value())
        .isEqualTo(json("[['host','time'],'is {\\'host\\':2,\\'time\\':1}']"));
  }

  @Test
  void inTheArgumentsOfAGroupsMember() throws RequestException {
    Runbook runbook =
        runbook(
            "steps: [{together: [{id: a, tool: page, args: {time: 1, host: 2}}, {id: b, tool: page}]}]");

    assertThat(body(runbook, tool(READ), Dialect.REVISED)).isEqualTo(WRITTEN);
  }
}
