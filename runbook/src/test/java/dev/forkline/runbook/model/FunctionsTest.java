package dev.forkline.runbook.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What Forkline's own functions give, where the library's gave something else or nothing. */
class FunctionsTest {
  private static final String OUTPUT =
      """
      {"nan":"NaN","inf":"+Inf","two":2,"half":0.5,"big":9007199254740993,"text":"<html>",
       "none":null,"yes":true,"list":[1,2],"object":{"k":1},"mixed":[{"k":1},null,{}],
       "huge":123456789012345678901234567890,"embedded":"{\\"id\\": 9007199254740993}",
       "lines":"{\\"n\\":1}\\r\\n\\n{\\"n\\":2}\\n"}
      """;

  private static String evaluate(String expression) {
    return ExpressionsTest.evaluate("${{ " + expression.replace("$.", "steps.a.") + " }}", OUTPUT);
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " -> ",
      quoteCharacter = '`',
      textBlock =
          """
      [double($.nan) > 5, double($.nan) <= 5, 5 < double($.nan), double($.nan) >= 5u] -> [false,false,false,false]
      [double($.inf) > 5, double('-Inf') < -5, double('Infinity') == double('inf')] -> [true,true,true]
      cel.bind(x, double($.nan), [x == x, x != x, x in [x], [x] == [x], {'k': x} == {'k': x}]) -> [false,true,false,false,false]
      [-0.0 in [0], [0] in [[-0.0]], {'k': 1} in [{'k': 1.0}], 1.0 in {1: 'a'}] -> [true,true,true,true]
      [double(' 1.10\\n'), double('-.5'), double('1e3'), double('5.'), double($.two)] -> [1.1,-0.5,1000.0,5.0,2.0]
      [int('9007199254740993'), int('+5'), int(-2.9), int(-9223372036854775808.0)] -> [9007199254740993,5,-2,-9223372036854775808]
      [string(12345678.0), string(0.00001), string(double($.nan)), string(-1.0 / 0)] -> ["12345678.0","0.00001","NaN","-Inf"]
      [string($.huge), string(true), string(b'a'), string(duration('90s'))] -> ["123456789012345678901234567890","true","a","90s"]
      [$.huge > $.big, $.huge < 1e30, $.huge < double($.inf)] -> [true,true,true]
      [math.ceil($.two), math.floor($.two), math.round($.two), math.trunc(2), math.ceil($.half)] -> [2.0,2.0,2.0,2.0,1.0]
      [math.ceil($.big), math.ceil($.two) / 4, math.round(-2.5), math.round(0.49999999999999994)] -> [9007199254740993,0.5,-3.0,0.0]
      [math.trunc(1e20), math.round(1e20), math.ceil(-0.5)] -> [100000000000000000000.0,100000000000000000000.0,-0.0]
      [math.isNaN($.two), math.isInf($.two), math.isFinite($.two), math.isInf(math.floor(double($.inf)))] -> [false,false,true,true]
      [math.greatest(double($.nan), 5), math.least(5, double($.nan)), math.least([1, double($.nan), 0])].all(x, math.isNaN(x)) -> true
      [math.greatest($.big, 9007199254740992.0), math.least(0, -0.0), math.greatest(-0.0, 0), math.least($.list)] -> [9007199254740993,-0.0,0,1]
      [$.big, 9007199254740992.0, -1, 0.5].sort() -> [-1,0.5,9007199254740992.0,9007199254740993]
      ['+Inf', '2', '-Inf', '10'].sortBy(x, double(x)) -> ["-Inf","2","10","+Inf"]
      [0, -0.0, 1, 1.0, $.big, 9007199254740992.0, [1], [1.0]].distinct() -> [0,1,9007199254740993,9007199254740992.0,[1]]
      [$.list[dyn(1)], $.list[math.floor($.half)], $.object[dyn('k')], [1, 2][dyn(1)], $.list[1u]] -> [2,1,1,2,2]
      [$.none.?k.orValue(0), $.none[?0].orValue(0), $.?none.k.orValue(0), $.list[?$.two].orValue(0)] -> [0,0,0,0]
      $.mixed.map(x, [has(x.k), x.?k.orValue(0), x[?'k'].orValue(0)]) -> [[true,1,1],[false,0,0],[false,0,0]]
      [$].map(x, [has(x.object.k), has(x.?gone.k), x.?object.k.orValue(0), x.?list[0].orValue(0)]) -> [[true,false,1,1]]
      [timestamp('2027-01-15T09:00:00+0100'), timestamp('2027-01-15T02:30:00.5-0530'), timestamp('2027-01-15T09:00:00+01')] -> ["2027-01-15T08:00:00Z","2027-01-15T08:00:00.500Z","2027-01-15T08:00:00Z"]
      [duration('1d'), duration('1.5d'), duration('-1d12h30m'), duration('1h30m')] -> ["86400s","129600s","-131400s","5400s"]
      [timestamp(1800000299).floor(duration('5m')), workflow.started_at.floor(duration('1d')), timestamp(-1).floor(duration('1h'))] -> ["2027-01-15T08:00:00Z","2027-01-15T00:00:00Z","1969-12-31T23:00:00Z"]
      [$.list.reverse(), $.text.reverse()] -> [[2,1],">lmth<"]
      math.greatest([timestamp(5), workflow.started_at]) -> "2027-01-15T08:00:00Z"
      json.decode($.embedded).id -> 9007199254740993
      json.decodeLines($.lines).map(x, x.n) + json.decodeLines('') -> [1,2]
      json.decode(base64.decode('WzFd')) -> [1]
      hash.sha256('abc') -> "ba7816bf8f01cfea414140de5dae2223b00361a396177a9cb410ff61f20015ad"
      json.encode({'b': [1.5], 'a': null}) -> "{\\"a\\":null,\\"b\\":[1.5]}"
      """)
  void givesTheValue(String expression, String expected) {
    assertThat(evaluate(expression.replace("[$]", "[steps.a]"))).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " -> ",
      quoteCharacter = '`',
      textBlock =
          """
      double('30d') -> "30d" is not a number
      double('5f') -> is not a number
      double('0x1p3') -> is not a number
      double('') -> is not a number
      double('1e999') -> too large
      int('1.5') -> is not an integer
      int('9223372036854775808') -> out of range
      int(double($.nan)) -> NaN is out of range
      int(9223372036854775808.0) -> out of range
      double($.inf) -> JSON has no number +Inf; pass it as text
      [{'ratio': double($.nan)}] -> JSON has no number NaN
      [1, double($.nan)].sort() -> NaN has no place
      ['1', $.nan].sortBy(x, double(x)) -> NaN has no place
      math.greatest([$.two, $.inf]) -> 'math.greatest' does not apply
      double($.nan) > $.text -> '>' does not apply
      $.list[$.half] -> a list has no item 0.5
      $.text.?firing.orValue(0) -> steps.a.text is a string, so it has no key "firing"
      has($.text.firing) -> is a string
      $.text[?'firing'].orValue(0) -> is a string
      $.text[?0].orValue(0) -> is a string
      $.?text.firing.orValue(0) -> is a string
      $.two.?k.orValue(0) -> is a number
      has($.yes.k) -> is a boolean
      has($.list.k) -> is a list
      $.object[?0].orValue(0) -> is an object
      $.object[?$.two].orValue(0) -> an object has no item 2
      $.text[?input.key].orValue(0) -> a string has no key "n"
      [$.text].map(x, x.?k.orValue(0)) -> a string has no key "k"
      [$.text].filter(x, has(x.k)) -> a string has no key "k"
      [$.list].map(x, x.?k.orValue(0)) -> a list has no key "k"
      [{'t': $.text}].map(x, x.?t.?k.orValue(0)) -> a string has no key "k"
      [{'t': $.text}].map(x, has(x.?t.k)) -> a string has no key "k"
      json.decode('"text"').?k.orValue(0) -> a string has no key "k"
      json.decode($.text) -> not JSON
      json.decodeLines('1\\n{') -> line 2 cannot be read
      timestamp('2027-01-15T09:00:00') -> is not a time
      timestamp(1800000000000000) -> must be in range
      duration('1 day') -> is not a duration
      workflow.started_at.floor(duration('0s')) -> longer than zero
      """)
  void failsAndSaysWhy(String expression, String cause) {
    assertThat(evaluate(expression)).startsWith("error: cannot evaluate").contains(cause);
  }

  @Test
  void nanAndTheInfinitiesCanStandInText() {
    String text = "${{ double(steps.a.nan) }} ${{ double(steps.a.inf) }} ${{ 0.5 * 3 }}";

    assertThat(ExpressionsTest.evaluate(text, OUTPUT)).isEqualTo("\"NaN +Inf 1.5\"");
  }

  @Test
  void everyPairOfNumbersComparesByItsTrueValues() {
    List<String> numbers =
        List.of(
            "-1e999",
            "-9223372036854775808.0",
            "-9223372036854775807",
            "-0.5",
            "-0.0",
            "0",
            "5",
            "5.0",
            "9007199254740992.0",
            "9007199254740993",
            "9223372036854775807",
            "9223372036854775808.0",
            "9223372036854775808",
            "18446744073709551615",
            "18446744073709551616.0",
            "18446744073709551617",
            "1e999",
            "NaN");
    for (String a : numbers) {
      for (String b : numbers) {
        boolean ordered = !a.equals("NaN") && !b.equals("NaN");
        int order = ordered ? new BigDecimal(a).compareTo(new BigDecimal(b)) : 0;
        boolean less = ordered && order < 0;
        boolean same = ordered && order == 0;
        boolean more = ordered && order > 0;
        String all = "[X < Y, X <= Y, X == Y, X != Y, X >= Y, X > Y, X in [Y]]";

        assertThat(evaluate(all.replace("X", operand(a)).replace("Y", operand(b))))
            .as("%s and %s", a, b)
            .isEqualTo(
                List.of(less, less || same, same, !same, more || same, more, same)
                    .toString()
                    .replace(" ", ""));
      }
    }
  }

  private static String operand(String number) {
    return number.contains("e") || number.equals("NaN")
        ? "double('" + number.replace("1e999", "Inf") + "')"
        : "json.decode('" + number + "')";
  }
}
