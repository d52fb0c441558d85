package dev.forkline.runbook.model;

import static dev.forkline.runbook.Fixtures.json;
import static dev.forkline.runbook.Fixtures.runbook;
import static dev.forkline.runbook.Fixtures.scope;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import com.fasterxml.jackson.databind.node.TextNode;
import dev.forkline.runbook.Evaluated;
import dev.forkline.runbook.expression.Dialect;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ExpressionsTest {
  private static final String OUTPUT =
      "{'n':7,'s':'7','f':7.0,'big':9007199254740993,'max':18446744073709551615,'huge':123456789012345678901234567890,"
          + "'none':null,'m':{'b':2,'a':1},'list':[{'v':3},{'v':1.5}],'t':1700000000.5}";

  static String evaluate(String template, String output) {
    Runbook runbook =
        runbook("steps: [{id: a, tool: logs}]\noutput: " + TextNode.valueOf(template));
    Evaluated result = runbook.output(scope(runbook, "{'key':'n'}", output));
    return result.value() == null ? "error: " + result.error() : result.value().toString();
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " -> ",
      quoteCharacter = '`',
      textBlock =
          """
      ${{ steps.a.n }} -> 7
      ${{ steps.a.s }} -> "7"
      ${{ steps.a.n }}${{ steps.a.s }} -> "77"
      ${{ steps.a.n + 1 == steps.a.s }} -> false
      ${{ 7 == '8' }} -> false
      ${{ steps.a.n == steps.a.f && steps.a.n < 7.5 && steps.a.f >= 7 && steps.a.f in [7] }} -> true
      ${{ size(steps.a.list) == 2.0 }} -> true
      ${{ steps.a.big + 1 }} -> 9007199254740994
      ${{ steps.a.big == 9007199254740992 }} -> false
      ${{ [steps.a.max] }} -> [18446744073709551615]
      ${{ steps.a.huge }} -> 123456789012345678901234567890
      ${{ [steps.a.n * 0.5, steps.a.f * 2, steps.a.n / 2, steps.a.n + 1, 1 - 0.5] }} -> [3.5,14.0,3,8,0.5]
      ${{ steps.a != null ? 'there' : null }} -> "there"
      ${{ [steps.a.none == null, null == steps.a.m, steps.a.n != null] }} -> [true,false,true]
      ${{ [has(steps.a.none), has(steps.a.gone), has(steps.a.none.x), 'a' in steps.a.m] }} -> [true,false,false,true]
      ${{ steps.a.?gone.deeper.orValue('x') + steps.a.?s.orValue('y') }} -> "x7"
      ${{ {'kept': 1, 'dropped': steps.a.list[?5]} }} -> {"kept":1}
      ${{ steps.a.gone || true }} -> true
      ${{ steps.a[input.key] }} -> 7
      ${{ steps['a'].list[0].v }} -> 3
      ${{ steps.a.list.filter(x, x.v > 2).map(input, input.v) }} -> [3]
      ${{ steps.a.m.map(k, k) }} -> ["a","b"]
      ${{ steps.a.list.exists(x, x.v == 1.5) && steps.a.list.all(x, has(x.v)) }} -> true
      ${{ type(steps.a.n) == int }} -> true
      ${{ {'a': {'b': '}}'}} }} -> {"a":{"b":"}}"}}
      ${{ {'a': {'b': 1}}}} -> {"a":{"b":1}}
      ${{ '${{' }} x }} ${{ "it's \\"}}" + r'\\d' }} -> "${{ x }} it's \\"}}\\\\d"
      at ${{ steps.a.t }}: ${{ steps.a.m }} ${{ steps.a.none }} -> "at 1700000000.5: {\\"a\\":1,\\"b\\":2} null"
      ${{ 'A,b'.lowerAscii().split(',').join('-').replace('-', '+') }} -> "a+b"
      ${{ math.greatest(steps.a.n, 2) + math.abs(-1) }} -> 8
      ${{ cel.bind(x, steps.a.n, x + x) }} -> 14
      ${{ [3, 1, 2].sort().slice(0, 2) }} -> [1,2]
      ${{ regex.extract('pod-42', 'pod-([0-9]+)').orValue('') }} -> "42"
      ${{ regex.extractAll('pod-4 pod-2', 'pod-[0-9]') }} -> ["pod-4","pod-2"]
      ${{ regex.extractAll('a=1 b a=2', 'a=([0-9])|b') }} -> ["1","2"]
      ${{ regex.extractAll('aaa', 'a*b|a') + regex.extractAll('', 'a') }} -> ["a","a","a"]
      ${{ '10.0.0.1'.matches('^([0-9]{1,3}[.]){3}[0-9]{1,3}$') }} -> true
      ${{ base64.encode(bytes('a:b')) }} -> "YTpi"
      ${{ workflow.id }} ${{ workflow.started_at }} -> "inc-1 2027-01-15T08:00:00Z"
      ${{ workflow.started_at - duration('15m') }} -> "2027-01-15T07:45:00Z"
      ${{ int(workflow.started_at) }} -> 1800000000
      ${{ workflow.started_at - timestamp('2027-01-15T07:58:30Z') }} -> "90s"
      """)
  void givesTheValue(String template, String expected) {
    assertThat(evaluate(template, OUTPUT)).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " -> ",
      quoteCharacter = '`',
      textBlock =
          """
      steps.a.gone -> steps.a has no key "gone"
      steps.a.none.x + 1 -> steps.a.none is null, so it has no key "x"
      steps.a.list[2] -> steps.a.list has no item 2
      steps.a.n / 0 -> by zero
      steps.a.n + 9223372036854775807 -> overflow
      steps.a.n + steps.a.s -> '+' does not apply
      steps.a.m > 1 -> '>' does not apply
      steps.a.huge + 1 -> '+' does not apply
      steps.a.f / 0.0 -> JSON has no number
      """)
  void anErrorNamesTheExpressionAndTheCause(String expression, String cause) {
    assertThat(evaluate("${{ " + expression + " }}", OUTPUT))
        .startsWith("error: cannot evaluate `" + expression + "`")
        .contains(cause);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "steps.a.l.map(x, steps.a.l.map(y, steps.a.l.map(z, 1)))",
        "steps.a.l.exists(x, steps.a.l.exists(y, steps.a.l.exists(z, false)))",
        "steps.a.s.replace('', steps.a.s)",
        "steps.a.s.matches('(a|b|.*){100}c')",
        "'a'.matches('((a{1000}){1000})' + '{1000}')",
        "steps.a.l.map(x, 'x').join(steps.a.s)",
        "steps.a.l.map(x, steps.a.s + steps.a.s)",
        "steps.a.s.contains(steps.a.s + 'b') || true",
        "cel.bind(a, [steps.a.l, steps.a.l], cel.bind(b, steps.a.l.map(x, a), steps.a.l.map(x, b)))"
      })
  void aRunawayExpressionFailsAndDoesNotHangTheShard(String expression) {
    String output = "{'s':'" + "a".repeat(500_000) + "','l':" + Collections.nCopies(2_000, 1) + "}";
    assertThat(evaluate("${{ " + expression + " }}", output))
        .startsWith("error:")
        .containsAnyOf("more work", "Iteration budget");
  }

  @Test
  void aLoopOverAFullPageOfLogLinesIsWithinTheBudget() {
    String output =
        "{'min':1,'lines':"
            + Collections.nCopies(10_000, "{'n':2,'text':'" + "x".repeat(200) + " timeout'}")
            + "}";
    String count =
        "${{ size(steps.a.lines.filter(l, l.n > steps.a.min && l.text.contains('timeout')).map(l, l.n)) }}";
    assertThat(evaluate(count, output)).isEqualTo("10000");
  }

  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void extractAllPaysForReadingItsTextAgainAndAgain() {
    String count = "size(regex.extractAll(steps.a.s, '%s'))";

    assertThat(evaluateOnText(count.formatted("a*b|a"), "a".repeat(500_000))).contains("more work");
    assertThat(evaluateOnText(count.formatted("pod=([a-z]+)"), "slow pod=cart ".repeat(100_000)))
        .isEqualTo("100000");
  }

  @Test
  void extractAllSaysWhatIsWrongWithAPattern() {
    assertThat(evaluateOnText("regex.extractAll('a', steps.a.s)", "(a)(b)"))
        .contains("one capturing");
    assertThat(evaluateOnText("regex.extractAll('a', steps.a.s)", "(a"))
        .contains("missing closing");
  }

  @Test
  void equalValuesGiveEqualArguments() {
    assertThat(evaluate("${{ steps.a }}", "{'b': 1.50, 'a': '\\u0041'}"))
        .isEqualTo(evaluate("${{ {'a': 'A', 'b': 15e-1} }}", "1"))
        .isEqualTo(json("{'a':'A','b':1.5}").toString());
  }

  private static String evaluateOnText(String expression, String text) {
    return evaluate("${{ " + expression + " }}", "{'s':" + TextNode.valueOf(text) + "}");
  }

  @Test
  void keyThatCouldNotBeReadBackFailsTheExpression() {
    assertThat(evaluate("${{ {steps.a.s: 1} }}", "{'s':'\\ud83d'}")).contains("surrogate");
    assertThat(evaluate("${{ {steps.a.s: 1} }}", "{'s':'\\ud83d\\ude00'}")).doesNotContain("error");
  }

  @Test
  void patternFromAToolCannotOverflowTheStack() {
    String nested = "(".repeat(20_000) + "a" + ")".repeat(20_000);

    assertThat(evaluateOnText("'a'.matches(steps.a.s)", nested)).contains("too long");
    assertThat(evaluateOnText("regex.extract('a', steps.a.s)", "(?:(?:a?){300}){300}"))
        .startsWith("error");
  }

  @ParameterizedTest
  @ValueSource(strings = {"(?i)[\\x{80}-\\x{ffff}]", "(?si:[ -\u9fff])", "(?i)\u1c80"})
  @Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void patternThatWouldNeverFinishCompilingIsRefused(String pattern) {
    assertThat(evaluateOnText("'a'.matches(steps.a.s)", pattern)).contains("U+1C80");
  }

  @ParameterizedTest
  @ValueSource(strings = {"a|[\\x{80}-\\x{ffff}]", "(?i)A|[\u4e00-\u9fff]", "(?i)x-\u4e00|[A-Z]"})
  void otherWidePatternsMatch(String pattern) {
    assertThat(evaluateOnText("'a'.matches(steps.a.s)", pattern)).isEqualTo("true");
  }

  @Test
  @Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void endlessDurationIsRefusedBeforeItIsParsed() {
    assertThat(evaluateOnText("duration(steps.a.s)", "1s".repeat(1_000_000))).contains("more work");
    assertThat(evaluateOnText("duration(steps.a.s)", "1m30s")).isEqualTo("\"90s\"");
  }

  @Test
  void aLoopOverAnObjectThatAnExpressionBuildsIsSorted() {
    assertThat(evaluate("${{ {'b': 1, 'a': 2}.map(k, k) }}", "{}")).isEqualTo("[\"a\",\"b\"]");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          {10: 'x', 9: 'y'}.map(k, k)                                   | [9,10]
          cel.bind(m, {'b': 1, 'a': 2}, m.map(k, m[k]))                 | [2,1]
          [{'b': 1, 'a': 2}, steps.a].map(m, m.filter(k, true).join())  | ["ab","yz"]
          {'o': {'b': 1, 'a': 2}}.o.map(k, k)                           | ["a","b"]
          ([2] + [1]).map(n, {'b': n, 'a': 0}.b)                        | [2,1]
          """)
  void onlyALoopSortsSuchAnObject(String expression, String value) {
    assertThat(evaluate("${{ " + expression + " }}", "{'z':1,'y':2}")).isEqualTo(value);
  }

  @Test
  void aWorkflowFromBeforeTheFifthFormatKeepsItsOrder() {
    Runbook runbook =
        runbook("steps: [{id: a, tool: logs}]\noutput: \"${{ {2: 0, 1: 0}.map(k, k) }}\"");
    assertThat(runbook.output(scope(runbook, "{}", "{}").in(Dialect.REVISED)).value())
        .hasToString("[2,1]");
  }

  @Test
  void aNegativeLimitSplitsAtEverySeparator() {
    assertThat(evaluate("${{ size(',,'.split(',', -1)) }}", "{}")).isEqualTo("3");
    assertThat(evaluate("${{ size(''.split(',', steps.a)) }}", "-2")).isEqualTo("1");
    assertThat(evaluate("${{ size(',,'.split(',', steps.a)) }}", "2")).isEqualTo("2");
  }

  @ParameterizedTest
  @ValueSource(strings = {"-1", "steps.a"})
  void aWorkflowFromBeforeTheFifthFormatKeepsItsParts(String limit) {
    Runbook runbook =
        runbook(
            "steps: [{id: a, tool: logs}]\noutput: \"${{ size(',,'.split(',', %s)) }}\""
                .formatted(limit));
    assertThat(runbook.output(scope(runbook, "{}", "-1").in(Dialect.REVISED)).value())
        .hasToString("2");
  }

  @Test
  void distinctIsQuickThoughAllItsItemsHashAlike() {
    int count = 120_000;
    String pairs =
        IntStream.range(0, count)
            .mapToObj(i -> List.of(10 * i + 1, 310 * (count - i) + 1))
            .toList()
            .toString();

    // It takes a second. Comparing each pair with every other takes many minutes.
    assertThat(
            assertTimeoutPreemptively(
                Duration.ofMinutes(1), () -> evaluate("${{ size(steps.a.distinct()) }}", pairs)))
        .isEqualTo("120000");
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " -> ",
      quoteCharacter = '`',
      textBlock =
          """
  [[1], [1.0], [1u], [-0.0], [0]] -> 2
  [[9007199254740993], [9007199254740992], [9007199254740992.0], [9007199254740993u]] -> 2
  [[0.0 / 0.0], [0.0 / 0.0], [1.0 / 0.0], [2.0 / 0.0]] -> 3
  [{'a': 1, 'b': 2}, {'b': 2.0, 'a': 1}, {'a': 2, 'b': 1}] -> 2
  [['a', 'b'], ['ab'], ['a,b'], [['a'], 'b'], [['a', 'b']], [b'ab'], [b'ab']] -> 6
  [[null], ['null'], [true], ['true'], [], {}, [duration('1s')], [duration('1000ms')]] -> 7
  """)
  void distinctKeepsOneOfEachValue(String list, String size) {
    assertThat(evaluate("${{ size(" + list + ".distinct()) }}", "{}")).isEqualTo(size);
  }

  @Test
  void halfASurrogatePairNeverBecomesAnotherCharacter() {
    String half = "{'s':'\\ud83d'}";
    String quoted = "json.encode('x').replace('x', steps.a.s)";

    assertThat(evaluate("${{ json.decode(" + quoted + ") == steps.a.s }}", half)).contains("true");
  }

  @Test
  void halfASurrogatePairHasNoBytes() {
    assertThat(evaluate("${{ bytes(steps.a.s) }}", "{'s':'\\ud83d'}")).contains("surrogate");
    assertThat(evaluate("${{ bytes(bytes(steps.a.s)) }}", "{'s':'?'}")).contains("Pw==");
  }

  @Test
  void askingForAnAbsentKeyDoesNotGoThroughTheObject() {
    String object =
        IntStream.range(0, 200_000).mapToObj("'k%d':1"::formatted).collect(joining(",", "{", "}"));
    String reply = "{'m':" + object + ",'l':[" + "0,".repeat(90_000) + "0]}";

    assertThat(
            assertTimeoutPreemptively(
                Duration.ofMinutes(1),
                () ->
                    evaluate(
                        "${{ cel.bind(m, steps.a.m, steps.a.l.all(i, !has(m.gone))) }}", reply)))
        .isEqualTo("true");
  }
}
