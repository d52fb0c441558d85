package dev.forkline.runbook.model;

import static dev.forkline.runbook.Fixtures.json;
import static dev.forkline.runbook.Fixtures.runbook;
import static dev.forkline.runbook.Fixtures.scope;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.TextNode;
import dev.forkline.runbook.Fixtures;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.expression.Dialect;
import dev.forkline.runbook.scope.Scope;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An optional input that is not given is told apart from one that is given as null. */
class OptionalInputsTest {
  private static String evaluate(String expression, String input, Dialect dialect) {
    Runbook runbook =
        runbook(
            "inputs: {n: {type: integer, default: null}, key: {type: string, default: n}}\n"
                + "steps: [{id: a, tool: logs}]\noutput: "
                + TextNode.valueOf("${{ " + expression + " }}"));
    Scope scope = scope(runbook, runbook.checkInput(json(input)).toString(), "{}").in(dialect);
    return String.valueOf(runbook.output(scope).value());
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " -> ",
      quoteCharacter = '`',
      textBlock =
          """
      {'a': input.?n, 'b': input[?'n'], 'c': input[?input.key]} -> {} -> {"a":null,"b":null,"c":null}
      [has(input.n), 'n' in input, input.key in input, 'key' in input] -> [false,false,false,true] -> [true,true,true,true]
      [input.n, input[input.key], input.?n.?deep.orValue(1), has(input.n.deep)] -> [null,null,1,false] -> [null,null,1,false]
      cel.bind(i, input, [i.?n.orValue(2), has(i.n), 'n' in i, i.n, i['n']]) -> [2,false,false,null,null] -> [null,true,true,null,null]
      [[input].map(i, i.?n.orValue(2)), has({'k': input.n}.k), input == input] -> [[2],true,true] -> [[null],true,true]
      input -> {"key":"n","n":null} -> {"key":"n","n":null}
      """)
  void onlyTheRevisedDialectFindsItAbsent(String expression, String absent, String given) {
    assertThat(evaluate(expression, "{}", Dialect.REVISED)).isEqualTo(absent);
    assertThat(evaluate(expression, "{'n':null}", Dialect.REVISED)).isEqualTo(given);
    assertThat(evaluate(expression, "{}", Dialect.ORIGINAL)).isEqualTo(given);
  }

  @Test
  void anIntegersDefaultMayBeWrittenAsAWholeFraction() {
    String declared = "steps: [{id: a, tool: logs}]\ninputs: {n: {type: integer, %s}}";
    Runbook whole = Fixtures.runbook(declared.formatted("default: 2.0, enum: [1, 2.0]"));

    assertThat(whole.checkInput(Json.parse("{}"))).hasToString("{\"n\":2}");
    assertThat(Fixtures.problems("kind: runbook\nname: r\n" + declared.formatted("default: 2.5")))
        .hasSize(1);
  }
}
