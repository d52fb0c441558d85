package dev.forkline.runbook.model;

import static dev.forkline.runbook.Fixtures.runbook;
import static dev.forkline.runbook.Fixtures.scope;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.TextNode;
import dev.forkline.runbook.Evaluated;
import dev.forkline.runbook.Fixtures;
import dev.forkline.runbook.expression.Dialect;
import dev.forkline.runbook.file.Documents;
import dev.forkline.runbook.file.Problem;
import dev.forkline.runbook.file.SourceFile;
import dev.forkline.runbook.scope.Scope;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A comparison fails where exact numbers would give another answer, and only there. */
class MisreadNumbersTest {
  private static final String OUTPUT =
      """
      {'up':'0','nine':'9','many':'120','tenth':'0.1','line':'0\\n','nan':'NaN','inf':'+Inf','tiny':'1e-07',
       'bad':7,'all':100,'limit':0.05,'codes':{'404':'gone'},'samples':['9','120'],
       'rows':[{'v':'120','bad':7,'all':100},{'v':'9','bad':0,'all':5}]}""";

  private static String evaluate(String expression, UnaryOperator<Scope> rules) {
    String template = "${{ " + expression.replace("$", "steps.a") + " }}";
    Runbook runbook =
        runbook("steps: [{id: a, tool: logs}]\noutput: " + TextNode.valueOf(template));
    Evaluated result = runbook.output(rules.apply(scope(runbook, "{}", OUTPUT)));
    return result.value() == null ? "error: " + result.error() : result.value().toString();
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " -> ",
      quoteCharacter = '`',
      textBlock =
          """
      $.up == 0 -> string() around the number
      0.0 != $.up -> string() around the number
      $.tenth == 0.1 -> string() around the number
      $.line == 0 -> string() around the number
      $.?up == optional.of(0) -> string() around the number
      $.up in [0, 1] -> string() around the number
      9 in $.samples -> string() around the number
      404 in $.codes -> string() around the number
      {0: 'down'}[?$.up].orValue('up') -> string() around the number
      $.samples == [9, 120] -> string() around the number
      {'v': $.up} == {'v': 0} -> string() around the number
      [0, $.up].distinct() -> string() around the number
      [0.1, $.tenth].distinct() -> string() around the number
      $.rows.exists(r, r.v == 9) -> string() around the number
      $.many > $.nine -> put string()
      $.many <= '9' -> put string()
      '-1' < '-2' -> put string()
      '1.0' > '1' -> put string()
      $.nan > $.nine -> put string()
      $.inf > $.nine -> put string()
      $.tiny < $.tenth -> put string()
      $.samples.sort() -> put string()
      ['9', 'n/a', '120'].sort() -> put string()
      ['1', $.nan].sort() -> put string()
      $.rows.sortBy(r, r.v) -> put string()
      $.bad / $.all > 0.05 -> int(a / b)
      $.limit < $.bad / $.all -> int(a / b)
      $.bad / $.all == 0.07 -> int(a / b)
      $.bad / $.all in [0.07] -> int(a / b)
      $.bad / $.all * 100 > 5.0 -> int(a / b)
      100.0 * ($.bad / $.all) > 5 -> int(a / b)
      1 - ($.all - $.bad) / $.all < 0.5 -> int(a / b)
      -($.bad / $.all) < -0.05 -> int(a / b)
      math.abs($.bad / $.all) > 0.05 -> int(a / b)
      double($.bad / $.all) > 0.05 -> int(a / b)
      size($.rows) / size($.many) + 1 > 1.5 -> int(a / b)
      ($.all == 0 ? 0 : $.bad / $.all) > 0.05 -> int(a / b)
      cel.bind(share, $.bad / $.all, share > 0.05) -> int(a / b)
      $.rows.map(r, {'share': r.bad / r.all}).filter(r, r.share > 0.05).size() -> int(a / b)
      math.greatest($.rows.map(r, r.bad / r.all)) > 0.05 -> int(a / b)
      math.greatest($.rows.reverse().map(r, r.bad / r.all)) > 0.05 -> int(a / b)
      $.rows.map(r, r.bad / r.all).sort()[1] > 0.05 -> int(a / b)
      math.round($.bad / $.all * 100.0) > 5.5 -> int(a / b)
      optional.of($.bad / $.all).orValue(0) > 0.05 -> int(a / b)
      math.greatest($.bad / $.all, 0.05) -> int(a / b)
      $.samples[$.bad / 4] == '120' && string($.bad / 2) == '3' && $.bad / $.all > 0.05 -> int(a / b)
      $.bad / $.all * 100 > 5 -> int(a / b)
      100 * ($.bad / $.all) >= 7 -> int(a / b)
      $.bad * 100 / 120 > 5 -> int(a / b)
      29 / $.all * 100 >= 29 -> int(a / b)
      $.bad / $.all > 0 -> int(a / b)
      $.bad / $.all == 0 -> int(a / b)
      $.bad / $.all != 0 -> int(a / b)
      $.bad / $.all in [0] -> int(a / b)
      $.bad / $.all * 100 == 7 -> int(a / b)
      $.bad / 700 * 100 == 1 -> int(a / b)
      $.bad / $.all / 2 == 0 -> int(a / b)
      $.bad / 2 > 3 -> int(a / b)
      $.bad / 2 <= 3 -> int(a / b)
      $.bad / 2 == 3.5 -> int(a / b)
      -$.bad / 2 < -3 -> int(a / b)
      9007199254740993 / 2 > 4503599627370496 -> int(a / b)
      100 - ($.all - $.bad) / $.all * 100 > 50 -> int(a / b)
      int($.bad / $.all * 100) > 5 -> int(a / b)
      int($.nine) / int($.many) * 100 > 5 -> int(a / b)
      math.sign($.bad / $.all) == 1 -> int(a / b)
      math.least($.bad / $.all * 100, 5) -> int(a / b)
      cel.bind(share, $.bad / $.all, share * 100 > 5) -> int(a / b)
      $.rows.exists(r, r.bad / r.all * 100 > 5) -> int(a / b)
      $.rows.sortBy(r, r.bad / r.all)[1].v -> int(a / b)
      $.rows.map(r, r.bad / r.all).slice(0, $.bad / 4)[0] > 0 -> int(a / b)
      [json.encode({'half': $.bad / 2}), {$.bad / 2: 1}.size(), $.bad / $.all > 0] -> int(a / b)
      """)
  void itFailsAndSaysHowToAskForEitherMeaning(String expression, String advice) {
    for (Dialect dialect : List.of(Dialect.REVISED, Dialect.ORIGINAL)) {
      assertThat(evaluate(expression, scope -> scope.in(dialect)))
          .startsWith("error")
          .contains("double(", advice);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " -> ",
      quoteCharacter = '`',
      textBlock =
          """
      [$.up == 1, $.up != 1, $.up == '0.0', $.nan == 0, 'a' == $.bad] -> [false,true,false,false,false]
      [$.up in [0, '0'], $.up in [1], $.samples == [9, 121], 500 in $.codes] -> [true,false,false,false]
      [$.up == 0 || $.up == '0', type($.up) == int && $.up == 0] -> [true,false]
      [double($.up) == 0, $.up == string(0), '9007199254740993' == 9007199254740992] -> [true,true,false]
      ['1', '1.0', 2].distinct() -> ["1","1.0",2]
      [$.nine > $.up, $.many > 'abc', '1.10.0' < '1.9.0', $.nan < $.up] -> [true,false,true,false]
      '1700000000.123456789' > '1700000000.123456788' -> true
      [string($.many) < $.nine, double($.many) > double($.nine)] -> [true,true]
      [$.nine, $.up, 'a'].sort() -> ["0","9","a"]
      $.samples.map(s, string(s)).sort() -> ["120","9"]
      [$.rows.sortBy(r, string(r.v))[0].v, $.rows.sortBy(r, double(r.v))[0].v] -> ["120","9"]
      [$.bad / $.all > 0.5, $.bad / 2 > 4, $.bad / 2 == 3, $.all / 4 > 24.5] -> [false,false,true,true]
      [int($.bad / $.all) > 0.05, double($.bad) / $.all > 0.05, math.floor($.bad / 2) == 3.0] -> [false,true,true]
      $.bad / $.all > 0.05 || $.bad > 5 -> true
      {'half': $.bad / 2, 'odd': ($.bad / 2) % 2 == 1.0, 'text': 'a' + 'b'} -> {"half":3,"odd":true,"text":"ab"}
      [$.bad / $.all * 100 > 7, $.bad / $.all * 100.0 > 7, $.bad / 2 >= 3, $.bad / 2 < 3] -> [false,false,true,false]
      [$.bad / 2 * 2 == $.bad, 2 * ($.bad / 2) < $.bad, $.all - $.all / $.bad * $.bad > 0] -> [false,true,true]
      $.rows.map(r, r.bad / r.all * r.all == r.bad) -> [false,true]
      [$.all / 60 == 1, $.all / 60 != 1, 404 / 100 in [4, 5], $.all / 3 / (2 * 5) + 1 == 4] -> [true,false,true,true]
      [$.all / 60 == 61 / 60, cel.bind(m, $.all / 60, m == 1), 3 in $.rows.map(r, r.bad / 2)] -> [true,true,true]
      [4 >= $.bad / 2 + 1, ($.bad + 4) / 5 > 2, ($.all + $.bad - 1) / $.bad > 15, ($.all - 1) / $.bad + 1 > 15] -> [true,false,false,false]
      [int($.bad / 2) > 3, int($.bad / $.all) * 100 > 5, math.floor($.bad / 2) > 3, $.all / 3 % 10 > 3] -> [false,false,false,false]
      [math.greatest($.bad / 4, 1), math.least(3, $.bad / 2), math.greatest(1, $.bad / $.all)] -> [1,3,1]
      [$.rows.map(r, r.bad / r.all).sort(), $.rows.sortBy(r, r.all / 3).map(r, r.v)] -> [[0,0],["9","120"]]
      [$.bad / 2 > double($.nan), $.bad / 2 * double($.inf) > 1, $.bad / 2 / 0.0 > 1] -> [false,true,true]
      """)
  void anyOtherGivesItsAnswer(String expression, String answer) {
    assertThat(evaluate(expression, scope -> scope)).isEqualTo(answer);
  }

  @Test
  void anExactValueDoesNotGrowWithoutBound() {
    String squarings = ".map(x, x * x * x * x)".repeat(20);

    assertThat(evaluate("[$.bad / $.all]" + squarings + "[0] > 1", scope -> scope))
        .isEqualTo("false");
  }

  @Test
  void aWorkflowOfTheOriginalDialectPicksNoGreatestByItsLetters() {
    UnaryOperator<Scope> original = scope -> scope.in(Dialect.ORIGINAL);

    assertThat(evaluate("math.greatest($.samples)", original)).contains("put double()");
    assertThat(evaluate("math.least($.up, $.nine)", original)).isEqualTo("\"0\"");
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " -> ",
      quoteCharacter = '`',
      textBlock =
          """
      if: steps.q.up == 0 -> a number with a text
      if: steps.q.up in [0, 1] -> a number with a text
      if: input.name != 3 -> a number with a text
      if: steps.q.a > steps.q.b -> order texts
      if: steps.q.a > '9' -> order texts
      args: {s: "${{ steps.q.rows.sortBy(r, r.v)[0] }}"} -> order texts
      for_each: steps.q.all.sort() -> order texts
      if: steps.q.bad / steps.q.all > 0.05 -> a quotient
      if: size(steps.q.bad) / 2 > input.limit -> a quotient
      if: double(steps.q.up) == 0 && steps.q.state == 'up' && steps.q.a == steps.q.b -> nothing
      if: input.count == 0 || steps.q.hits > 100 || size(steps.q.rows) == 0 || steps.q != null -> nothing
      if: double(steps.q.bad) / steps.q.all > 0.05 && int(steps.q.a / 2) > 0.5 -> nothing
      if: steps.q.bad / steps.q.all * 100 > 5 -> a quotient
      if: steps.q.bad / steps.q.all == 0 -> a quotient
      if: input.count / 60 > 2 -> a quotient
      if: input.count / 60 == 2.5 -> a quotient
      if: cel.bind(m, input.count / 60, m > 2) -> a quotient
      for_each: steps.q.rows.sortBy(r, r.bad / r.all) -> a quotient
      args: {percent: "${{ steps.q.bad / steps.q.all * 100 }}"} -> scale a quotient
      args: {half: "${{ input.count > 1 ? input.count / 2 : 1 }}"} -> nothing
      if: input.count / 2 * 2 == input.count || input.count / 60 == 2 || steps.q.code / 100 in [4, 5] -> nothing
      if: size(steps.q.up) >= input.count / 2 + 1 && input.count / 60 % 60 > 5 -> nothing
      if: int(steps.q.a / 2) > 3 && string(steps.q.a) < steps.q.b -> nothing
      for_each: steps.q.rows.sortBy(r, double(r.v)) -> nothing
      """)
  void validateListsTheSuspects(String field, String expected) {
    List<String> found =
        suspects(
            """
            kind: runbook
            name: r
            inputs: {name: string, count: integer, limit: number}
            steps:
              - {id: q, tool: logs}
              - id: use
                tool: logs
            """
                + "    "
                + field);

    assertThat(found)
        .hasSize(expected.equals("nothing") ? 0 : 1)
        .allMatch(line -> line.startsWith("f.yaml:8: step \"use\"") && line.contains(expected));
  }

  @Test
  void aToolsExpressionsAreListedToo() {
    assertThat(
            suspects(
                """
                kind: tool
                name: t
                effect: write
                url: http://a.example
                outcome: "status == 200 && body.code == 0 ? 'applied' : null"
                output: {late: "${{ headers['Age'] > '60' }}", ok: "${{ status == 200 ? 'yes' : null }}"}
                """))
        .map(line -> line.substring(0, 8))
        .containsExactly("f.yaml:5", "f.yaml:6");
  }

  private static List<String> suspects(String yaml) {
    return Documents.suspects(
            List.of(new SourceFile("f.yaml", yaml.getBytes(UTF_8))), Fixtures.read(yaml))
        .stream()
        .map(Problem::toString)
        .toList();
  }
}
