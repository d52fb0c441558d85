package dev.forkline.runbook.model;

import static dev.forkline.runbook.Fixtures.json;
import static dev.forkline.runbook.Fixtures.runbook;
import static dev.forkline.runbook.Fixtures.scope;
import static dev.forkline.runbook.Fixtures.tool;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.TextNode;
import dev.forkline.runbook.Evaluated;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.call.MediaType;
import dev.forkline.runbook.call.Payload;
import dev.forkline.runbook.call.ReplyReader;
import dev.forkline.runbook.call.RequestBuilder;
import dev.forkline.runbook.call.RequestException;
import dev.forkline.runbook.call.ToolReply;
import dev.forkline.runbook.call.WriteVerdict;
import dev.forkline.runbook.expression.Dialect;
import dev.forkline.runbook.scope.Scope;
import dev.forkline.runbook.tool.Tool;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a new workflow's expressions give, and what those of a running one still do. */
class DialectsTest {
  private static final String REPLY =
      """
      {"state":"healthy","none":null,"samples":["9","120","35"],"line":"pod=cart",
       "open":[{"owner":{"name":"ada"},"ready":true},{"owner":null}]}""";

  private static String evaluate(String expression, Dialect dialect) {
    Runbook runbook =
        runbook(
            "inputs: {n: {type: integer, default: null}, m: {type: integer, default: 2}}\nsteps: [{id: a, tool: logs}]\noutput: "
                + TextNode.valueOf("${{ " + expression.replace("$.", "steps.a.") + " }}"));
    Evaluated result =
        runbook.output(
            scope(runbook, runbook.checkInput(json("{}")).toString(), REPLY).in(dialect));
    return result.value() == null ? "error" : result.value().toString();
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " -> ",
      quoteCharacter = '`',
      textBlock =
          """
      [$.?state == 'healthy', $.?state != 'healthy', 'healthy' == $.?state] -> [false,true,false] -> [true,false,true]
      [$.?error != null, $.?none == null, $.?state != null, $.?error == 'x'] -> [true,false,true,false] -> [false,true,true,false]
      [$.?state in ['healthy'], $.?state in {'healthy': 1}, 'healthy' in [$.?state]] -> [false,false,false] -> [true,true,true]
      [regex.extract($.line, '=(.*)') == 'cart', $.samples[?0] == '9', $.samples.first() == '9'] -> [false,false,false] -> [true,true,true]
      [$.open.filter(p, p.?ready == true).size(), {'a': $.?state} == {'a': 'healthy'}] -> [0,false] -> [1,true]
      [$.?state == optional.of('healthy'), $.?gone == optional.none()] -> [true,true] -> [true,true]
      {'n': input.?n, 'm': input.?m, 'k': input[?'n']} -> {"k":null,"m":2,"n":null} -> {"m":2}
      [input.?n.orValue(3), has(input.n), input.n] + ['n'].map(k, input[?k].orValue(3)) -> [null,true,null,null] -> [3,false,null,3]
      [{'kept': $.?none}, has($.none)] -> [{"kept":null},true] -> [{"kept":null},true]
      math.greatest($.samples[0], $.state) -> "healthy" -> error
      math.least($.samples[0], $.state) -> "9" -> error
      math.greatest($.samples.map(s, double(s))) -> 120.0 -> 120.0
      $.open.map(t, t.?owner.name.orValue('nobody')) -> error -> ["ada","nobody"]
      $.open.map(t, t.?owner).map(o, o.name.?first.orValue(1)).size() -> error -> error
      [$.state, $.none, $.open[0].owner, 2].join(',') -> "healthy,NULL_VALUE,{name=ada},2" -> "healthy,null,{\\"name\\":\\"ada\\"},2"
      [''.indexOf('a'), ''.lastIndexOf('a'), 'ab'.indexOf('b', 2)] -> error -> [-1,-1,-1]
      ['😀ab'.indexOf('b'), 'abab'.indexOf('a', 1), 'abab'.lastIndexOf('a'), 'abab'.lastIndexOf('a', 1), 'ab'.lastIndexOf('')] -> [2,2,2,0,2] -> [2,2,2,0,2]
      duration('1s') - duration('1.5s') -> error -> "-0.5s"
          [dyn(duration('1s')) - dyn(duration('1.5s')), dyn(duration('1s')) + dyn(duration('1s')), dyn(1) + dyn(2)] -> error -> ["-0.5s","2s",3]
      [duration('-1.5s') + duration('1s'), timestamp(1) - timestamp('1970-01-01T00:00:01.5Z')] -> error -> ["-0.5s","-0.5s"]
      """)
  void theRevisedDialectMendsWhatTheOriginalKeeps(
      String expression, String original, String revised) {
    assertThat(evaluate(expression, Dialect.ORIGINAL)).isEqualTo(original);
    assertThat(evaluate(expression, Dialect.REVISED)).isEqualTo(revised);
  }

  @Test
  void aToolsExpressionsFollowTheirCallsDialect() {
    Tool chat =
        tool("effect: write\nurl: http://h\noutcome: \"body.?ok == false ? 'failed' : 'applied'\"");
    var refusal =
        new ToolReply(200, _ -> null, new Payload.Value(json("{'ok':false}")), new byte[0]);

    assertThat(new ReplyReader(chat, Dialect.ORIGINAL, json("{}"), it -> it, 9).outcome(refusal))
        .isEqualTo(WriteVerdict.APPLIED);
    assertThat(new ReplyReader(chat, Dialect.REVISED, json("{}"), it -> it, 9).outcome(refusal))
        .isEqualTo(WriteVerdict.FAILED);
  }

  @ParameterizedTest
  @CsvSource({"text/html, OK <b>7</b>, Other, Unreadable", "application/x-ndjson, 7, Value, Other"})
  void aReplyIsReadInItsCallsDialectToo(String type, String body, String original, String revised) {
    Tool gateway = tool("effect: write\nurl: http://h");
    byte[] bytes = body.getBytes(UTF_8);

    assertThat(Payload.of(gateway, Dialect.ORIGINAL, 200, MediaType.of(type), bytes))
        .asString()
        .startsWith(original);
    assertThat(Payload.of(gateway, Dialect.REVISED, 200, MediaType.of(type), bytes))
        .asString()
        .startsWith(revised);
  }

  @ParameterizedTest
  @ValueSource(strings = {"query", "form"})
  void aWriteDoesNotLeaveWithoutAFilterThatIsEmpty(String field) throws RequestException {
    String request = "url: http://h\n" + field + ": {name: '${{ args.names }}'}\neffect: ";
    Json none = json("{'names':[]}");

    assertThatThrownBy(
            () ->
                RequestBuilder.build(
                    tool(request + "write"), Dialect.REVISED, none, "k", _ -> null))
        .hasMessageContaining("is empty");
    assertThatThrownBy(
            () ->
                RequestBuilder.build(
                    tool(request + "write"), Dialect.ORIGINAL, none, "k", _ -> null))
        .hasMessageContaining("is empty");
    assertThat(
            RequestBuilder.build(tool(request + "read"), Dialect.REVISED, none, null, _ -> null)
                .target())
        .isEqualTo("/");
  }

  @Test
  void anEnumComparesNumbersByValue() {
    Runbook runbook =
        runbook("inputs: {r: {type: number, enum: [0.5, 1.0]}}\nsteps: [{id: a, wait: 1s}]");

    runbook.admit(json("{'r':1}"), Dialect.REVISED);
    assertThat(runbook.checkInput(json("{'r':1}"))).isEqualTo(json("{'r':1}"));
    assertThatThrownBy(() -> runbook.admit(json("{'r':2}"), Dialect.REVISED))
        .hasMessageContaining("one of");
    assertThatThrownBy(() -> runbook.admit(json("{'r':1}"), Dialect.ORIGINAL))
        .hasMessageContaining("one of");
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " -> ",
      quoteCharacter = '`',
      textBlock =
          """
      args: {n: "${{ regex.extract(steps.a[0].error, 'by (.+)').value() }}"} -> false
      args: {n: "${{ steps.a.map(r, ('' + r.error).split(' ')[1]) }}"} -> false
      if: "!steps.a[0].error.contains('elasticsearch')" -> false
      for_each: 'steps.a.map(r, r.error)', args: {n: '${{ item.substring(3) }}'} -> false
      args: {n: "Failed: ${{ steps.a.map(r, r.item + ': ' + r.error).join(', ') }}"} -> true
      args: {n: '${{ steps.a[1].output.substring(1) }}'} -> true
      """)
  void anItemsMaskedErrorCanBeToldButNotTakenApart(String fields, boolean works) {
    Runbook runbook =
        runbook(
            "steps: [{id: a, tool: logs, for_each: [x, y], on_item_error: continue}, {id: b, tool: page, "
                + fields
                + "}]");
    Scope scope =
        scope(
            runbook,
            "{}",
            "[{'item':'x','error':'by [secret]search-2'},{'item':'y','error':'no such pod','output':'says [secret]'}]");
    Step page = runbook.steps().getLast();

    assertThat(page.evaluate(scope.in(Dialect.ORIGINAL))).isInstanceOf(Demand.Calls.class);
    if (works) {
      assertThat(page.evaluate(scope)).isInstanceOf(Demand.Calls.class);
    } else {
      assertThat(page.evaluate(scope)).asString().contains("masked a secret");
    }
  }
}
