package dev.forkline.runbook.resolve;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.runbook.Json;
import dev.forkline.runbook.expression.Dialect;
import dev.forkline.runbook.file.Documents;
import dev.forkline.runbook.file.Reading;
import dev.forkline.runbook.file.SourceFile;
import dev.forkline.runbook.model.Runbook;
import dev.forkline.runbook.scope.Scope;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class OutputCheckTest {
  private static final String BLOCK = "{id: more, repeat: 1, steps: [{id: nap, wait: 1s}]}";
  private static final String WRITE = "{id: w, tool: t}";
  private static final String LATER = "{id: l, tool: t}";

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          /items/*/id | {"items": [{"id": 1}, {"id": 2}]} | true
          /items/*/id | {"items": []}                     | true
          /items/*/id | {"items": {"a": {"id": 1}}}       | true
          /items/*/id | {"items": [{"id": 1}, {}]}        | false
          /items/*/id | {"items": "none"}                 | false
          /*/id       | {"ok": true}                      | false
          /*/id       | {"*": {"id": 1}, "ok": true}      | true
          /items/1/id | {"items": [{}, {"id": 2}]}        | true
          /items/id   | {"items": [{"id": 2}]}            | false
          ''          | 0                                 | true
          ''          | null                              | false
          """)
  void anOutputHasAPart(String pointer, String output, boolean has) {
    assertThat(OutputCheck.lack(Stream.of(pointer), Json.parse(output).tree()) == null)
        .isEqualTo(has);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          if: steps.w == null                                      | null         | 7
          if: steps.w.n > 1                                        | {"n": "x"}   | {"n": 2}
          if: steps.w.n > input.n                                  | {"n": "x"}   | {"n": 2}
          if: steps.w.ok                                           | {"ok": "no"} | {"ok": false}
          if: steps.l.ok && steps.w.n > 1                          | {"n": "x"}   | {"n": 2}
          if: steps.l.ok, args: {n: "${{ steps.w.n + 1 }}"}        | {"n": "x"}   | {"n": 2}
          args: {a: "${{ steps.l.a }}", n: "${{ steps.w.n + 1 }}"} | {"n": "x"}   | {"n": 2}
          args: {a: "${{ steps.l.a }}: ${{ steps.w.n + 1 }}"}      | {"n": "x"}   | {"n": 2}
          args: {a: "${{ input.none }}", n: "${{ steps.w.n + 1 }}"} | {"n": "x"}  | {"n": 2}
          args: "${{ steps.w.args }}"                              | {"args": 1}  | {"args": {}}
          for_each: steps.w.all, args: {a: "${{ steps.l.a }}"}     | {"all": 1}   | {"all": []}
          for_each: steps.w, args: {n: "${{ item + 1 }}"}          | [1, "x"]     | [1, 2]
          for_each: "[steps.w, steps.l.n]", args: {n: "${{ item * 2 }}"} | "x"  | 1
          for_each: ["${{ steps.l.n }}", "${{ steps.w }}"], args: {n: "${{ item * 2 / index }}"} | "x" | 1
          for_each: steps.l.more + steps.w, args: {n: "${{ item / index }}"} | ["x"] | [1]
          for_each: "steps.w.map(i, {'a': i, 'b': steps.l.n})", args: {n: "${{ item.a * item.b.c }}"} | ["x"] | [1]
          for_each: steps.w + steps.l.more                         | "x"          | [1]
          idempotency_key: "${{ steps.l.a }}/${{ steps.w.n }}", idempotency_window: 1h | {"n": null} | {"n": 2}
          until: output.n * steps.w.n > 1                          | {"n": "x"}   | {"n": 2}
          until: output.ok && steps.w.n > 1                        | {"n": "x"}   | {"n": 2}
          if: steps.w.on, args: {n: "${{ steps.w.n + 1 }}"} | {"on": true, "n": "x"} | {"on": false, "n": "x"}
          """)
  void aLaterStepMustBeAbleToUseIt(String fields, String wrong, String right) {
    String runbook = "steps: [%s, %s, {id: z, tool: t, %s}]".formatted(WRITE, LATER, fields);

    assertThat(flaw(runbook, wrong)).isNotNull();
    assertThat(flaw(runbook, right)).isNull();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '`',
      textBlock =
          """
          steps.w > steps.l.limit                               ; {}       ; "x"
          steps.l.limit < steps.w                               ; [1]      ; 2
          steps.w > steps.l.limit * 2                           ; "2"      ; 2.5
          steps.w > size(steps.l.all)                           ; "2"      ; 2
          steps.w * steps.l.n > 1                               ; "2"      ; 2
          steps.w - steps.l.n > steps.l.m                       ; "2"      ; 2
          steps.w + steps.l.n > 1                               ; "2"      ; 9223372036854775807
          (steps.w + steps.l.n).startsWith('a')                 ; 2        ; "2"
          steps.l.n / steps.w > 1                               ; true     ; 0
          steps.l.n % steps.w == 1                              ; 0        ; 2
          steps.l.ok && steps.w                                 ; "no"     ; true
          steps.l.id in steps.w                                 ; "abc"    ; []
          steps.l.name.startsWith(steps.w)                      ; 2        ; "x"
          steps.l.name.matches(steps.w)                         ; "("      ; "x"
          steps.l.name.matches(steps.w + steps.l.rest) ; "a**" ; "(a[b"
          steps.l.name.matches('^' + steps.w + steps.l.rest) ; "a)" ; "(?P<a"
          regex.extract('a', steps.w + steps.l.rest).hasValue() ; "[z-a]" ; "a\\\\x{4"
          json.decode(steps.w + steps.l.rest) == 1 ; "{x" ; "[tr"
          json.decode('[' + steps.w + ',' + steps.l.rest) == [] ; "}" ; "1"
          json.decodeLines(steps.w + steps.l.rest) == [] ; "1\\n]" ; "1\\n[-1e"
          steps.l.name.substring(steps.w) == 'a'                ; "9"      ; 900
          steps.w[steps.l.key] == 1                             ; "x"      ; {"odd": 2}
          steps.w[steps.l.key] == 1                             ; []       ; [2]
          steps.l.teams[steps.w] == 1                           ; {}       ; "odd"
          steps.l.teams[steps.w] == 1                           ; []       ; 7
          timestamp(steps.w) > timestamp(steps.l.at)            ; "soon"   ; "2026-01-01T00:00:00Z"
          int(steps.w) > steps.l.n                              ; "x"      ; "2"
          steps.w.all(i, i.n * steps.l.n > 1)                   ; [{"n": 1}, {"n": "1"}] ; [{"n": 1}]
          steps.w.exists(i, i * steps.l.n > 1)                  ; ["1"]    ; ["1", 1]
          steps.w.map(i, i * steps.l.n) == steps.l.all          ; [1, "1"] ; []
          steps.l.all.exists(i, i.n * steps.w > 1)              ; "2"      ; 2
          cel.bind(n, steps.l.n, cel.bind(m, steps.w, m * n > 1)) ; "2"    ; 2
          [steps.l.n, steps.w * 2] == steps.l.all               ; "2"      ; 2
          {'a': steps.l.n, 'b': steps.w * 2}.a == 1             ; "2"      ; 2
          {'a': steps.l.n, 'b': steps.w}.b * 2 == 4             ; {}       ; 2
          {'a': steps.l.n, 'b': steps.w}['b'] * 2 == 4          ; "2"      ; 2
          {'a': {'b': [steps.l.n, steps.w]}}.a.b[1] * 2 == 4    ; "2"      ; 2
          {'a': steps.l.n, 'b': steps.w}.?b.orValue(1) * 2 == 4 ; "2"      ; 2
          {?'a': steps.l.?n, 'b': steps.w}.b * 2 == 4           ; "2"      ; 2
          {'a': steps.w, 'b': steps.w}[steps.l.key] * 2 == 4    ; "2"      ; 2
          {'a': steps.l.n}[steps.w] == 4                        ; "b"      ; "a"
          int([steps.l.n, steps.w][1]) == 4                     ; "x"      ; "2"
          ([steps.w] + steps.l.all)[0] * 2 == 4                 ; "2"      ; 2
          (steps.l.all + [steps.w]).reverse()[0] * 2 == 4       ; "2"      ; 2
          (steps.l.all + [steps.w]).last().value() * 2 == 4     ; "2"      ; 2
          (steps.l.all + steps.w).map(i, i * 2) == []           ; [1, "2"] ; [1, 2]
          [steps.l.n, steps.w].all(i, i * 2 > 1)                ; "2"      ; 2
          [steps.l.n, steps.w].slice(1, 2)[0] * 2 == 4          ; "2"      ; 2
          [steps.l.all, [steps.w]].flatten().map(i, i * 2) == [] ; "2"     ; 2
          [steps.l.n, steps.w].distinct().map(i, i * 2) == []   ; "2"      ; 2
          [steps.l.n, steps.w].sort() == []                     ; {}       ; "x"
          math.greatest([steps.l.n, steps.w]) > 1               ; "2"      ; 2
          steps.w.map(i, {'a': i, 'b': steps.l.n}).all(o, o.a * 2 > 1) ; ["2"] ; [2]
          steps.l.all.map(i, {'a': i, 'b': steps.w})[0].b * 2 == 4 ; "2"   ; 2
          (steps.l.ok ? [steps.w, 1] : [steps.w])[0] * 2 == 4   ; "2"      ; 2
          cel.bind(o, {'a': steps.l.n, 'b': steps.w}, o.a * o.b > 1) ; "2" ; 2
          int(steps.l.sign + steps.w) > 1                       ; "x"      ; "2"
          double(steps.w + steps.l.rest) > 1                    ; "x"      ; "+In"
          duration(steps.w + steps.l.unit) > duration('1s')     ; "few"    ; "1h3"
          timestamp(steps.w + 'T' + steps.l.at) > timestamp(0)  ; "today"  ; "2026-01-01"
          int((steps.w + '/' + steps.l.name).split('/')[0]) > 1 ; "x"      ; "2/x"
          int((steps.w + steps.l.name).substring(0, 2)) > 1     ; "1x"     ; "12x"
          steps.l.?n.orValue(0) + steps.w == 'ab'               ; {}       ; "b"
          steps.l.n > (type(steps.w) == string || steps.w > 1 ? 1 : 2) ; {} ; "x"
          steps.l.counts ? steps.w > 1 : steps.w.endsWith('x')  ; {}       ; "x"
          (steps.l.counts && steps.w > 1) || (steps.l.names && steps.w.endsWith('x')) ; {} ; "x"
          steps.l.first ? steps.w.a : steps.w.b                 ; {"a": 1, "b": 2} ; {"a": true, "b": false}
          """)
  void oneThatNoLaterOutputCanMendIsRefusedAndNoOther(String test, String wrong, String right) {
    String runbook = "steps: [%s, %s, {id: z, tool: t, if: \"%s\"}]".formatted(WRITE, LATER, test);

    assertThat(flaw(runbook, wrong)).startsWith("would fail step \"z\"");
    assertThat(flaw(runbook, right)).isNull();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '`',
      textBlock =
          """
          steps.l.name.matches(steps.l.head + steps.w) ; "a**"
          json.decode(steps.l.head + steps.w + steps.l.rest) == 1 ; "{x"
          {'a': steps.l.n + 1}.?a.orValue(steps.w * 2) == 4 ; "x"
          {'a': 2, 'b': steps.l.n}.?a.or(optional.of(steps.w * 2)).value() == 4 ; "x"
          steps.l.all.map(i, i + steps.w).map(i, {'id': i}).all(o, o.id == 'a') ; "x"
          {'a': steps.l.name + steps.w}.a == 'a' ; "x"
          {'a': steps.l.n, 'b': steps.w}.a * 2 == 4                         ; "x"
          {'a': steps.l.n, 'b': steps.w}[steps.l.key] * 2 == 4              ; "x"
          {'a': 2, 'b': steps.w}[steps.l.key] * 2 == 4                      ; "x"
          {steps.l.key: steps.w}.?b.orValue(2) * 2 == 4                     ; "x"
          (steps.l.all + [steps.w])[0] * 2 == 4                             ; "x"
          [?steps.l.?n, steps.w][0] * 2 == 4                                ; "x"
          (steps.l.ok ? [steps.w] : [2])[0] * 2 == 4                        ; "x"
          int([steps.w, steps.l.name].sort()[0]) == 4                       ; "x"
          [steps.w, steps.w, steps.l.n].distinct()[1] * 2 == 4              ; "x"
          steps.w.filter(i, type(i) == type(steps.l.n)).map(i, i * 2) == [] ; ["x"]
          steps.w.filter(i, i != steps.l.n)[0] * 2 == 4                     ; ["x", 2]
          ([steps.w] + steps.l.all).exists(i, i == 'x' || i * 2 == 4)       ; "x"
          int((steps.l.name + '/' + steps.w).split('/')[1]) > 1             ; "x"
          int((steps.w + steps.l.name).substring(1, 3)) > 1                 ; "x"
          """)
  void aMemberThatALaterReplyMayKeepOutOfUseIsTaken(String test, String output) {
    String runbook = "steps: [%s, %s, {id: z, tool: t, if: \"%s\"}]".formatted(WRITE, LATER, test);

    assertThat(flaw(runbook, output)).isNull();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "steps: [%s, {id: z, wait: '${{ steps.w.n }}s'}]",
        "steps: [%s]\noutput: ${{ steps.w.n + 1 }}",
        "steps: [%s]\non_failure: {tool: t, args: {a: '${{ failure.step }} ${{ steps.w.n + 1 }}'}}"
      })
  void soMustAWaitTheOutputAndANotice(String runbook) {
    assertThat(flaw(runbook.formatted(WRITE), "{\"n\": \"x\"}")).startsWith("would fail");
    assertThat(flaw(runbook.formatted(WRITE), "{\"n\": 2}")).isNull();
  }

  @Test
  void theRefusalNamesTheStepAndTheExpression() {
    String runbook = "steps: [%s, {id: z, tool: t, if: steps.w.n > 1}]".formatted(WRITE);

    assertThat(flaw(runbook, "{\"n\": \"2\"}")).contains("step \"z\"", "`steps.w.n > 1`");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "${{ steps.w }}-${{ steps.l.team }}",
        "${{ steps.w + \"-\" + steps.l.team }}",
        "${{ steps.l.team + steps.w + steps.l.shift }}",
        "${{ [steps.w + steps.l.team] }}"
      })
  void theKnownPartOfATextIsPutToItsTool(String to) {
    Runbook runbook =
        runbook("steps: [%s, %s, {id: z, tool: t, args: {to: '%s'}}]".formatted(WRITE, LATER, to));
    var check =
        OutputCheck.ofAnyWorkflow(
            runbook,
            runbook.steps().getFirst(),
            (_, args) -> args.toString().contains("/") ? "args.to has a slash" : null);

    assertThat(check.flawOf(Json.parse("\"OPS/42\""))).endsWith("has a slash");
    assertThat(check.flawOf(Json.parse("\"OPS-42\""))).isNull();
  }

  @Test
  void norIsOneThatGoesWithTheRunbooksOwnPunctuation() {
    String image = "${{ steps.w + \":\" + steps.l.version }}";
    Runbook runbook =
        runbook(
            "steps: [%s, %s, {id: z, tool: t, args: {v: '%s'}}]".formatted(WRITE, LATER, image));
    var check =
        OutputCheck.ofAnyWorkflow(
            runbook,
            runbook.steps().getFirst(),
            (_, args) ->
                args.tree().path("v").asText().matches(".*:[^.]*")
                    ? args + " has no version"
                    : null);

    assertThat(check.flawOf(Json.parse("\"cart\""))).isNull();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "args: {v: '${{ steps.w + \"/\" + steps.l.version }}'}",
        "args: {v: '${{ steps.w + \"/\" }}${{ steps.l.version }}'}",
        "args: {v: '${{ [steps.w, \"app\"].join(\"/\") + steps.l.version }}'}",
        "for_each: ['${{ steps.w }}/'], args: {v: '${{ item + steps.l.version }}'}",
        "for_each: ['${{ steps.w }}/'], args: {v: '${{ item }}${{ steps.l.version }}'}"
      })
  void norIsOneThatGoesWithTheRunbooksOwnSlash(String fields) {
    Runbook runbook =
        runbook("steps: [%s, %s, {id: z, tool: t, %s}]".formatted(WRITE, LATER, fields));
    var check =
        OutputCheck.ofAnyWorkflow(
            runbook,
            runbook.steps().getFirst(),
            (_, args) ->
                args.tree().path("v").asText().matches(".*/[^:]*") ? args + " has no tag" : null);

    assertThat(check.flawOf(Json.parse("\"registry\""))).isNull();
    assertThat(check.flawOf(Json.parse("\"registry/team\""))).isNull();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "args: {v: '${{ steps.w + \"/\" + steps.l.version }}'}",
        "args: {v: '${{ steps.w + \"/\" }}${{ steps.l.version }}'}",
        "for_each: ['${{ steps.w }}/'], args: {v: '${{ item + steps.l.version }}'}"
      })
  void butTheOutputsSlashBesideThatOneIsItsFault(String fields) {
    Runbook runbook =
        runbook("steps: [%s, %s, {id: z, tool: t, %s}]".formatted(WRITE, LATER, fields));
    var check =
        OutputCheck.ofAnyWorkflow(
            runbook,
            runbook.steps().getFirst(),
            (_, args) -> args.toString().matches(".*/.*/.*") ? "args.v has two slashes" : null);

    assertThat(check.flawOf(Json.parse("\"registry\""))).isNull();
    assertThat(check.flawOf(Json.parse("\"registry/team\""))).endsWith("has two slashes");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"${{ steps.w }}T${{ steps.l.time }}Z", "${{ steps.w + \"T\" + steps.l.time }}"})
  void anObjectionThatAnotherOutputWouldGetTooIsNotItsFault(String at) {
    Runbook runbook =
        runbook("steps: [%s, %s, {id: z, tool: t, args: {at: '%s'}}]".formatted(WRITE, LATER, at));
    var check =
        OutputCheck.ofAnyWorkflow(
            runbook,
            runbook.steps().getFirst(),
            (_, args) ->
                args.toString().matches(".*\"(\\d+|.*T..:.*)\".*") ? null : args + " has no time");

    assertThat(check.flawOf(Json.parse("\"2027-01-09\""))).isNull();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          if: steps.w > 0   | steps.q.team                                   | 0           | 1
          if: steps.w > 0   | steps.l.team + steps.q.team                    | 0           | 1
          if: steps.w > 0   | steps.l.ok ? steps.q.team : steps.q.boss       | 0           | 1
          for_each: steps.w | steps.q[0].team                                | []          | [1]
          for_each: steps.w | steps.l.team + steps.q[0].team                 | []          | [1]
          for_each: steps.w | steps.q[1].team                                | [1]         | [1, 2]
          for_each: steps.w | steps.q.map(r, r.team)[1]                      | [1]         | [1, 2]
          for_each: steps.w | 10 / (size(steps.q) - 1)                       | [1]         | [1, 2]
          ROWS              | steps.q[0].item.name                           | [{"id": 1}] | [{"name": 1}]
          ROWS              | steps.q.map(r, r.item.name)                    | [{"id": 1}] | [{"name": 1}]
          ROWS              | steps.q.map(r, r.output.team + r.item.name)[0] | [{"id": 1}] | [{"name": 1}]
          """)
  void anOutputThatFailsAStepByWayOfAnotherIsRefused(
      String between, String read, String misfit, String fit) {
    String runbook = byWayOf(between, "args: {a: \"${{ %s }}\"}".formatted(read));

    assertThat(flaw(runbook, misfit)).startsWith("would fail step \"z\"");
    assertThat(flaw(runbook, fit)).isNull();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          if: steps.w > 0                       | if: steps.l.ok, args: {a: '${{ steps.q.team }}'}                        | 0
          if: steps.w > 0                       | for_each: steps.l.all, args: {a: '${{ steps.q.team }}'}                 | 0
          if: steps.w > 0                       | args: {a: '${{ steps.q.?team.orValue(1) }}'}                            | 0
          if: steps.w > 0                       | args: {a: '${{ steps.q == null ? steps.l.team : steps.q.team }}'}       | 0
          if: steps.w > 0                       | args: {a: '${{ steps.l != null ? steps.l.team : steps.q.team }}'}       | 0
          if: steps.w > 0                       | args: {a: '${{ steps.l.ok ? steps.q.team : 1 }}'}                       | 0
          if: steps.w > 0                       | args: {a: '${{ steps.l.?team.orValue(steps.q.team) }}'}                 | 0
          if: steps.w > 0                       | args: {a: '${{ steps.l.ok && steps.q.ok }}'}                            | 0
          if: steps.w > 0                       | `args: {a: '${{ steps.q.ok || steps.l.ok }}'}`                          | 0
          if: steps.w > 0                       | args: {a: '${{ steps.l.all.map(x, x + steps.q.team) }}'}                | 0
          if: steps.w > 0                       | on_error: continue, args: {a: '${{ steps.q.team }}'}                    | 0
          if: steps.w > 0                       | for_each: [1], on_item_error: continue, args: {a: '${{ steps.q.a }}'}   | 0
          for_each: steps.w                     | args: {a: '${{ steps.q[0].ok ? steps.q[1].team : 1 }}'}                 | [1]
          for_each: steps.w                     | args: {a: '${{ size(steps.q) > 1 ? steps.q[1].team : steps.l.team }}'}  | [1]
          for_each: steps.w                     | if: 'steps.q.exists(r, r.ok)', args: {a: '${{ steps.q[1].team }}'}      | [1]
          for_each: steps.w                     | args: {a: '${{ steps.q[?1].orValue(1) }}', b: '${{ steps.q }}'}         | [1]
          for_each: steps.w                     | args: {a: '${{ steps }}', b: '${{ 1 / size(steps.q[0]) }}'}             | [1]
          for_each: steps.w, on_error: continue | args: {a: '${{ steps.q == null ? 1 : steps.q[1] }}'}                    | [1]
          ROWS                                  | args: {a: '${{ steps.q.map(r, r.output.team + r.error + r.status) }}'}  | [1]
          ROWS                                  | args: {a: '${{ steps.q.filter(r, r.error != null).map(r, r.item.a) }}'} | [1]
          """)
  void soIsNoneThatALaterReplyOrAGuardMaySave(String between, String reader, String output) {
    assertThat(flaw(byWayOf(between, reader), output)).isNull();
  }

  private static String byWayOf(String between, String reader) {
    return "steps: [%s, %s, {id: q, tool: t, %s}, {id: z, tool: t, %s}]"
        .formatted(
            WRITE,
            LATER,
            between.replace("ROWS", "for_each: steps.w, on_item_error: continue"),
            reader);
  }

  @Test
  void whatNothingReadsMayBeNull() {
    assertThat(flaw("steps: [%s, %s]".formatted(WRITE, LATER), "null")).isNull();
  }

  @Test
  void nothingIsEvaluatedBeyondAnEndThatIsSure() {
    String runbook =
        "steps: [%s, {id: e, end: completed, if: steps.w.n == 'x'}]\noutput: ${{ steps.w.n + 1 }}"
            .formatted(WRITE);

    assertThat(flaw(runbook, "{\"n\": \"x\"}")).isNull();
    assertThat(flaw(runbook, "{\"n\": \"y\"}")).isNotNull();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          ''                        | [steps.w.map(r, r.n + 1), steps.w[1].other]
          , on_item_error: continue | steps.w.map(r, r.output.n + r.item)
          """)
  void oneItemsReplyIsTriedInItsList(String fields, String read) {
    String runbook =
        "steps: [{id: w, tool: t, for_each: [1, 2]%s}]\noutput: ${{ %s }}".formatted(fields, read);

    assertThat(flaw(runbook, "{\"n\": \"x\"}")).startsWith("would fail");
    assertThat(flaw(runbook, "{\"n\": 2}")).isNull();
  }

  @Test
  void forAnyWorkflowTheInputIsUnknown() {
    Runbook runbook =
        runbook("steps: [%s]\noutput: ${{ [input.n, steps.w.n > 1] }}".formatted(WRITE));
    var check = OutputCheck.ofAnyWorkflow(runbook, runbook.steps().getFirst(), (_, _) -> null);

    assertThat(check.flawOf(Json.parse("{\"n\": \"x\"}"))).startsWith("would fail");
    assertThat(check.flawOf(Json.parse("{\"n\": 2}"))).isNull();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{id: z, tool: t, if: \"steps.l[0] != null && steps.l[0].value == 1\"}",
        "{id: b, repeat: 2, steps: [{id: z, tool: t, if: \"steps.l.all(r, r.value == 1)\"}]}"
      })
  void besideABlockTheRepliesOfAListThatItGivesAreStillUnknown(String reader) {
    String runbook =
        "steps: [{id: w, tool: t}, {id: l, tool: t, for_each: steps.w}, %s, %s]"
            .formatted(reader, BLOCK);

    assertThat(flaw(runbook, "[1]")).isNull();
  }

  @ParameterizedTest
  @CsvSource({"'[1]', true", "'[1, 2]', false"})
  void butItsLengthIsKnown(String output, boolean fails) {
    String runbook =
        "steps: [{id: w, tool: t}, {id: l, tool: t, for_each: steps.w}, %s, %s]"
            .formatted("{id: z, tool: t, if: \"1 / (size(steps.l) - 1) > 0\"}", BLOCK);

    assertThat(flaw(runbook, output) != null).isEqualTo(fails);
  }

  @Test
  void norDoesItStandForItsOwnLaterItemsThere() {
    String runbook =
        "steps: [{id: w, tool: t, for_each: [1, 2]}, %s, %s]"
            .formatted("{id: z, tool: t, if: \"steps.w.filter(r, r > 10)[0] == 20\"}", BLOCK);

    assertThat(flaw(runbook, "2")).isNull();
    assertThat(flaw(runbook, "\"x\"")).startsWith("would fail");
  }

  private static @Nullable String flaw(String text, String output) {
    Runbook runbook = runbook(text);
    Scope scope = runbook.firstScope("a", 0, Json.parse("{\"n\": 1}")).in(Dialect.SORTING);
    return OutputCheck.of(
            runbook,
            runbook.steps().getFirst(),
            scope,
            new OutputCheck.Place(0, List.of()),
            (_, _) -> null)
        .flawOf(Json.parse(output));
  }

  private static Runbook runbook(String text) {
    String tool = text.contains("until") ? "read" : "write";
    String file =
        "{kind: tool, name: t, effect: %s, url: 'http://127.0.0.1/t'}\n---\nkind: runbook\nname: r\n%s"
            .formatted(tool, text);
    Reading reading =
        Documents.read(List.of(new SourceFile("r.yaml", file.getBytes(UTF_8))), Map.of());
    assertThat(reading.problems()).isEmpty();
    return Runbook.of(reading.documents().getLast().source());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '`',
      textBlock =
          """
          steps.w.filter(r, r > 10)[0] == 20            ; "x" ; 2
          steps.w.map(r, r * 2).distinct()[1] == 40     ; "x" ; 2
          steps.w.all(r, r > 1)                         ; "x" ; 2
          steps.?w.orValue([]).filter(r, r > 10)[0] > 0 ; "x" ; 2
          [steps][0].w.filter(r, r > 10)[0] == 20       ; "x" ; 2
          """)
  void itDoesNotStandForTheItemsThatAreYetToReply(String test, String wrong, String right) {
    String runbook =
        "steps: [{id: w, tool: t, for_each: [1, 2]}, {id: z, tool: t, if: \"%s\"}]".formatted(test);

    assertThat(flaw(runbook, wrong)).startsWith("would fail");
    assertThat(flaw(runbook, right)).isNull();
  }
}
