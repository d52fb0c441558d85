package dev.forkline.runbook;

import static dev.forkline.runbook.Fixtures.runbook;
import static dev.forkline.runbook.Fixtures.scope;
import static dev.forkline.runbook.Fixtures.tool;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The keys that an earlier release may have made. One that needs equal arguments has a "?". */
class FormerKeysTest {
  private static String inferred(String output, String read, String reply, String write) {
    Runbook runbook =
        runbook(
            """
            steps:
              - {id: a, tool: logs %s}
              - {id: b, tool: page, idempotency_window: 1m, %s}
            """
                .formatted(read, write));
    Json logs = tool("effect: read\nurl: http://h\noutput: " + output).source();
    Scope scope = scope(runbook, "{}", reply).withTools(Map.of("logs", logs));
    return ((Demand.Calls) runbook.steps().getLast().evaluate(scope))
        .items().stream()
            .flatMap(call -> call.inferred().stream())
            .map(key -> key.text() + (key.needsProof() ? "?" : ""))
            .collect(joining(" "));
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " -> ",
      quoteCharacter = '`',
      textBlock =
          """
          body.?level == 'high' ? 'p1' : 'p3' -> 'p1' -> k/p3?
          body.?level == 'high' ? 'p1' : 'p3' -> 'p3' -> ``
          body.?level == 'high' ? body.tier : null -> 'gold' -> k/null?
          'ok' != body.a.?state -> false -> k/true?
          body.?error != null || body.count > 0 -> false -> k/true?
          headers[?'X-Level'] in ['a', 'b'] -> true -> k/false?
          body.?level == 'high' && status == 200 -> true -> k/false?
          body.?level == 'high' || body.?level.hasValue() -> true -> ``
          body.?level == 'high' && body.pods.exists(p, p.?up == true) -> true -> k/false?
          body.?pods.orValue([]).map(p, p.name).join() -> 'x' -> ``
          cel.bind(l, body.?level, l == 'high') -> true -> ``
          body.?level.optMap(l, l + '!').orValue('') -> 'x!' -> ``
          body.?level.orValue('low') -> 'high' -> ``
          body.?level.orValue('') == 'high' -> true -> ``
          body.?level == optional.of('high') -> true -> ``
          body.?level == 'high' || has(body.alarm) -> true -> ``
          body.?level == 'high' || status == 200 -> true -> ``
          body.?level == 'high' ? 'p1' : body.tier -> 'p1' -> ``
          string(body.at) -> '1799232000.5' -> k/1.7992320005E9
          'at ' + string(body.at) + '.' -> 'at -0.00025.' -> k/at -2.5E-4.
          'v1.' + string(body.at) + '.2' -> 'v1.1799232000.5.2' -> k/v1.1.7992320005E9.2
          body.at -> 1799232000.5 -> ``
          body.at -> '1799232000.50' -> ``
          """)
  void ofAToolsOutput(String part, String value, String keys) {
    String output = "{part: \"${{ " + part + " }}\"}";

    assertThat(
            inferred(
                output, "", "{'part':" + value + "}", "idempotency_key: 'k/${{ steps.a.part }}'"))
        .isEqualTo(keys);
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " -> ",
      quoteCharacter = '`',
      textBlock =
          """
          `` -> true -> steps.a -> k/false?
          , for_each: [x, y] -> [false,true] -> steps.a[1] -> k/false?
          , for_each: [x], on_item_error: continue -> [{'output':true}] -> steps.a[0].output -> k/false?
          """)
  void ofEachShapeOfStep(String read, String reply, String part, String keys) {
    assertThat(
            inferred("body.?up == true", read, reply, "idempotency_key: 'k/${{ " + part + " }}'"))
        .isEqualTo(keys);
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " -> ",
      quoteCharacter = '`',
      textBlock =
          """
          steps.a.map(p, p.name) -> item -> ``
          steps.a.map(p, p.name + (p.?up == true ? '+' : '-')) -> item -> k/x-?
          steps.a.filter(p, p.?up != true) -> item.name -> ``
          steps.a.filter(p, p.?up != true) -> index -> k/1?
          steps.a.filter(p, p.?up == true) -> item.name -> ``
          steps.a.filter(p, p.?up == false) + steps.a.filter(p, p.?up != false) -> item.name -> ``
          (steps.a + steps.a).filter(p, p.?up != true) -> index -> ``
          steps.a.filter(p, p.?up == true) + steps.a -> index -> k/1?
          [string(steps.a[0].at)] -> item -> k/1.7992320005E9
          """)
  void ofAnItem(String list, String part, String keys) {
    String reply = "[{'name':'x','up':true,'at':1799232000.5},{'name':'y','up':false}]";
    String write = "for_each: \"%s\", idempotency_key: 'k/${{ %s }}'".formatted(list, part);

    assertThat(inferred("body", "", reply, write)).isEqualTo(keys);
  }
}
