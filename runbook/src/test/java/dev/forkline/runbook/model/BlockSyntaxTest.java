package dev.forkline.runbook.model;

import static dev.forkline.runbook.Fixtures.json;
import static dev.forkline.runbook.Fixtures.problems;
import static dev.forkline.runbook.Fixtures.runbook;
import static dev.forkline.runbook.Fixtures.scope;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.runbook.Fixtures;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.expression.Dialect;
import dev.forkline.runbook.file.Documents;
import dev.forkline.runbook.file.SourceFile;
import dev.forkline.runbook.key.KeyDialect;
import dev.forkline.runbook.lint.NewerSyntax;
import dev.forkline.runbook.lint.StaleTime;
import dev.forkline.runbook.resolve.OutputCheck;
import dev.forkline.runbook.scope.Use;
import dev.forkline.runbook.tool.Tool;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class BlockSyntaxTest {
  private static String part(String name, String fields) {
    return "\n---\n{kind: runbook, name: " + name + ", " + fields + "}";
  }

  private static Json argsOf(Runbook runbook, int step, String... outputs) {
    Demand demand = runbook.evaluateTurn(runbook.steps().get(step), scope(runbook, "{}", outputs));
    assertThat(demand).isInstanceOf(Demand.Calls.class);
    return ((Demand.Calls) demand).args();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          include: r | steps: [{id: x, wait: 1s}] | cannot include itself
          include: p | steps: [{id: x, include: r}] | includes this one in turn
          include: q | steps: [{id: x, wait: 1s}] | unknown runbook "q"
          include: p | steps: [{id: x}] | has mistakes
          include: p, on_error: continue | steps: [{id: x, wait: 1s}] | no "on_error"
          include: p, for_each: [1] | steps: [{id: x, wait: 1s}] | unknown field
          include: p, repeat: 2 | steps: [{id: x, wait: 1s}] | unknown field
          include: p, if: steps.b.x | steps: [{id: x, wait: 1s}] | reads step "b"
          include: p | lock: {key: k}, steps: [{id: x, wait: 1s}] | it has "lock"
          include: p | deadline: 1m, steps: [{id: x, wait: 1s}] | it has "deadline"
          include: p | on_end: {tool: page}, steps: [{id: x, wait: 1s}] | it has "on_end"
          include: p | steps: [{id: x, repeat: 2, steps: [{id: y, end: completed}]}] | it has an "end"
          repeat: 2, steps: [{id: c, include: p}] | steps: [{id: x, signal: {}}] | "signal" cannot be in
          repeat: 2, steps: [{id: c, include: p}] | steps: [{id: x, repeat: 1, steps: [{id: y, wait: 1s}]}] | cannot hold another
          repeat: 2, steps: [{id: c, include: p}] | steps: [{together: [{id: x, tool: page, idempotency_key: k, idempotency_window: 1m}]}] | "idempotency_key" cannot be in
          repeat: 0, steps: [{id: c, wait: 1s}] | steps: [{id: x, wait: 1s}] | from 1 to 2000
          repeat: 2, steps: [] | steps: [{id: x, wait: 1s}] | a list of steps
          steps: [{id: c, wait: 1s}] | steps: [{id: x, wait: 1s}] | no "repeat"
          repeat: 2, steps: [{together: [{id: c, include: p}]}] | steps: [{id: x, tool: page}] | must be a write
          repeat: 2, while: steps.c.more, steps: [{id: c, wait: 1s}] | steps: [{id: x, wait: 1s}] | rounds[index - 1].c
          repeat: 2, steps: [{id: c, wait: 1s, if: size(steps.b) > 0}] | steps: [{id: x, wait: 1s}] | is inside of
          repeat: 2, if: index == 0, steps: [{id: c, wait: 1s}] | steps: [{id: x, wait: 1s}] | does not exist here
          repeat: 1001, steps: [{id: c, include: p}] | steps: [{id: x, wait: 1s}, {id: y, wait: 1s}] | has 2002, with its blocks written out
          """)
  void refuses(String block, String included, String why) {
    assertThat(
            problems(
                "{kind: runbook, name: r, steps: [{id: b, " + block + "}]}" + part("p", included)))
        .filteredOn(it -> it.startsWith("f.yaml:1:"))
        .singleElement()
        .asString()
        .contains(why);
  }

  @Test
  void includesThatDoubleOrNestWithoutEndAreRefusedUnwritten() {
    var doubling = new StringBuilder(part("p0", "steps: [{id: a, wait: 1s}]"));
    var chain = new StringBuilder();
    for (int level = 1; level <= 2000; level++) {
      doubling.append(
          part(
              "p" + level,
              "steps: [{id: a, include: p@}, {id: b, include: p@}]"
                  .replace("@", "" + (level - 1))));
      chain.append(part("p" + level, "steps: [{id: a, include: p" + (level + 1) + "}]"));
    }

    assertThat(problems(doubling.toString()).getFirst()).contains("this one has 2048");
    assertThat(problems(chain.toString())).anyMatch(it -> it.contains("nested over 32 deep"));
  }

  @Test
  void aCopyThatIsBroughtAlongIsCheckedLikeARunbook() {
    assertThat(
            problems(
                "{kind: runbook, name: r, steps: [{id: b, include: p}], included: {p: {steps: [{id: a, wait: 1s}]}}}"))
        .singleElement()
        .asString()
        .contains("is no copy of runbook \"p\"");
    String with = "{kind: runbook, name: r, steps: [{id: b, include: p}], included: {%s}}";
    String p = "p: {kind: runbook, name: p, steps: [{id: a, %s}]}";
    assertThat(problems(with.formatted(p.formatted("wait: 1s")))).isEmpty();
    assertThat(problems(with.formatted(p.formatted("wait: soon"))))
        .singleElement()
        .asString()
        .contains("has mistakes");
    assertThat(problems(with.formatted(p.formatted("include: p"))))
        .singleElement()
        .asString()
        .contains("has mistakes");
    assertThat(problems(with.formatted(p.formatted("wait: 1s") + ", q: {}")))
        .singleElement()
        .asString()
        .contains("no step includes");
  }

  @Test
  void indexIsTheItemsOnlyInTheArgumentsOfAForEach() {
    Runbook runbook =
        runbook(
            """
        steps:
          - id: dig
            repeat: 3
            steps:
              - {id: a, tool: logs}
              - id: b
                tool: logs
                if: index == 2
                for_each: "[index, 7]"
                args: {z: "${{ item }}", i: "${{ index }}", r: "${{ index == 0 ? 0 : rounds[index - 1].a }}"}
        """);

    assertThat(argsOf(runbook, 5, "10", "null", "11", "null", "12"))
        .isEqualTo(json("[{'z':2,'i':0,'r':0},{'z':7,'i':1,'r':10}]"));
  }

  @Test
  void anIncludedRunbookGetsItsInputsAsAWorkflowWould() {
    Runbook runbook =
        runbook(
            """
        inputs: {n: {type: integer, default: null}}
        steps: [{id: b, include: p, args: {at: "${{ workflow.started_at }}", n: "${{ input.?n }}"}}]
        ---
        kind: runbook
        name: p
        inputs: {at: string, n: {type: integer, default: 3}, m: {type: string, default: null}}
        steps: [{id: a, tool: logs, args: {got: "${{ [input.at.startsWith('2027'), input.n, has(input.m), input.m] }}"}}]
        """);

    assertThat(argsOf(runbook, 0)).isEqualTo(json("{'got':[true,3,false,null]}"));
  }

  @Test
  void aValueThatPassesThroughAThousandRoundsNeedsNeitherStackNorDoubledWork() {
    Runbook runbook =
        runbook(
            """
        steps:
          - id: dig
            repeat: 1000
            steps: [{id: b, include: p, args: {n: "${{ index == 0 ? 0 : rounds[index - 1].b }}"}}]
        """
                + part(
                    "p",
                    "steps: [{id: a, tool: logs, args: '${{ input }}'}], output: '${{ 2 * input.n - input[\"\" + \"n\"] + 1 }}'"));

    assertThat(argsOf(runbook, 999)).isEqualTo(json("{'n':999}"));
  }

  @Test
  void aStepAsksWhatItWouldIfItWereWrittenOut() {
    Runbook runbook =
        runbook(
            """
        steps:
          - id: dig
            repeat: 3
            while: index == 0 || rounds[index - 1].think.next != 'stop'
            steps:
              - {id: think, tool: logs, args: {seen: "${{ rounds.map(r, r.think.query.text) }}"}}
              - {id: look, include: p, if: steps.think.next != 'stop', args: {all: "${{ steps.think }}"}}
        """
                + part(
                    "p",
                    "steps: [{id: a, tool: logs, if: input.all.n > 3, args: {q: '${{ input.all.query }}'}}]"));

    assertThat(runbook.steps().get(4).uses())
        .map(Use::text)
        .containsExactlyInAnyOrder(
            "steps.dig.1.think.next != \"stop\"",
            "steps.dig.0.think.query.text",
            "steps.dig.1.think.query.text");
    assertThat(runbook.steps().get(5).uses())
        .map(Use::text)
        .containsExactlyInAnyOrder(
            "steps.dig.2.think.next != \"stop\"",
            "steps.dig.2.think.n > 3",
            "steps.dig.2.think.query");
    assertThat(runbook.steps().get(5).dependencies()).containsExactly(2, 4);
  }

  @Test
  void aMarkedValueStaysMarkedThroughAnOutputAndAnInput() {
    Runbook runbook =
        runbook(
            "steps: [{id: b, include: p, args: {k: 1}}, {id: c, include: p, args: {k: '${{ steps.b.all.token }}'}}]"
                + part(
                    "p",
                    "steps: [{id: a, tool: logs, args: {key: '${{ input.k }}'}}], output: {all: '${{ steps.a }}'}"));
    Tool tool =
        Fixtures.tool("effect: read\nurl: http://h\nnever_guess: {args: [key], output: [token]}");

    assertThat(new MarkedValues(_ -> tool, runbook.steps()).feed(runbook.steps().get(1))).isTrue();
    assertThat(runbook.steps().get(1).uses())
        .singleElement()
        .matches(it -> it.feedsMarkedArgument(tool));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "page/${{ steps.a.host }}",
        "${{ steps.a.text }}",
        "${{ json.encode([steps.a.host]) }}"
      })
  void noNullIsWrittenIntoASharedKeyOnItsWayThroughABlock(String key) {
    Runbook runbook =
        runbook(
            "steps: [{id: a, include: p}, {id: b, include: q, if: size(steps.a.text) > 0, args: {key: '"
                + key
                + "', note: 'at ${{ steps.a.host }}'}}]"
                + part(
                    "p",
                    "steps: [{id: r, tool: logs}], output: {host: '${{ steps.r }}', text: 'page/${{ steps.r }}'}")
                + part(
                    "q",
                    "steps: [{id: w, tool: page, args: '${{ input }}', idempotency_key: '${{ input.key }}', idempotency_window: 1h}]"));

    assertThat(runbook.evaluateTurn(runbook.steps().get(1), scope(runbook, "{}", "null")))
        .isInstanceOf(Demand.Invalid.class)
        .asString()
        .contains("a null would be written into the key");
    assertThat(argsOf(runbook, 1, "'h'").toString()).contains("at h");
  }

  @Test
  void aNullInAnotherInputOrInAConditionSpoilsNoKey() {
    Runbook runbook =
        runbook(
            "steps: [{id: a, include: p, if: 'size(json.encode([null])) > 0'}, {id: b, include: q, args: {key: '${{ steps.a }}', note: 'at ${{ null }}'}}]"
                + part("p", "steps: [{id: r, tool: logs}], output: k")
                + part(
                    "q",
                    "inputs: {key: string, note: string}, steps: [{id: w, tool: page, args: '${{ input }}', idempotency_key: '${{ input.key }}', idempotency_window: 1h}]"));

    assertThat(argsOf(runbook, 1, "1")).isEqualTo(json("{'key':'k','note':'at null'}"));
  }

  @Test
  void aPreparedTimeIsFoundBehindAnInput() {
    Runbook runbook =
        runbook(
            "prepare: true\nsteps: [{id: b, include: p, args: {at: '${{ workflow.started_at }}'}}]"
                + part("p", "steps: [{id: a, tool: logs, args: {until: '${{ input.at }}'}}]"));

    assertThat(
            StaleTime.in(runbook.source(), _ -> Fixtures.tool("effect: live-read\nurl: http://h")))
        .hasSize(1);
  }

  @Test
  void anOutputThatAPersonGivesMustSuitItsReadersBeyondTheBlock() {
    Runbook runbook =
        runbook(
            """
        steps:
          - {id: b, include: p}
          - {id: c, include: q, args: {n: "${{ steps.b.ticket.n }}"}}
          - {id: d, repeat: 2, while: steps.b.ticket.count > index, steps: [{id: a, wait: 1s}]}
        """
                + part("p", "steps: [{id: a, tool: page}], output: {ticket: '${{ steps.a }}'}")
                + part("q", "inputs: {n: integer}, steps: [{id: a, wait: 1s}]"));
    Step write = runbook.steps().getFirst();
    var check =
        OutputCheck.of(
            runbook,
            write,
            scope(runbook, "{}"),
            new OutputCheck.Place(0, List.of()),
            (_, _) -> null);

    assertThat(write.neededOutput(null)).containsExactly("/count", "/n");
    assertThat(check.flawOf(json("{'n': 'x', 'count': 1}"))).contains("must be of type integer");
    assertThat(check.flawOf(json("{'n': 1, 'count': []}"))).contains("step \"d\"");
    assertThat(check.flawOf(json("{'n': 1, 'count': 1}"))).isNull();
  }

  @Test
  void anOutputInARoundThatMayBeTheLastMustSuitWhatReadsTheLast() {
    Runbook runbook =
        runbook(
            """
        steps: [{id: d, repeat: 3, while: "index == 0 || rounds[index - 1].r.more", steps: [{id: w, tool: page}, {id: r, tool: logs}]}]
        output: ${{ steps.d[size(steps.d) - 1].w.n + 1 }}
        """);
    var check =
        OutputCheck.of(
            runbook,
            runbook.steps().getFirst(),
            scope(runbook, "{}"),
            new OutputCheck.Place(0, List.of()),
            (_, _) -> null);

    assertThat(check.flawOf(json("{'n': '1'}"))).contains("the runbook's output");
    assertThat(check.flawOf(json("{'n': 1}"))).isNull();
  }

  @Test
  void aMisspeltInputIsWarnedOf() {
    String text =
        "{kind: runbook, name: r, steps: [{id: a, include: p, args: {selectr: x}}, {id: b, include: q, args: {selectr: x, n: 1}}]}"
            + part("p", "inputs: {selector: string}, steps: [{id: a, wait: 1s}]")
            + part(
                "q",
                "steps: [{id: a, tool: page, args: {only: '${{ input.?selector }}', n: '${{ input.n }}'}}]");

    assertThat(
            Documents.suspects(
                List.of(new SourceFile("f.yaml", text.getBytes(UTF_8))), Fixtures.read(text)))
        .map(it -> it.step() + ": " + it.fix())
        .containsExactly("a: Change it to \"selector\".", "b: Change it to \"selector\".");
  }

  @Test
  void bothWaitForTheEndOfAnUpgrade() {
    assertThat(
            NewerSyntax.in(
                runbook("steps: [{id: b, repeat: 1, steps: [{id: a, wait: 1s}]}]").source()))
        .isPresent();
    assertThat(
            NewerSyntax.in(
                runbook("steps: [{id: b, include: p}]" + part("p", "steps: [{id: a, wait: 1s}]"))
                    .source()))
        .isPresent();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      value = {"{'b': 1, 'a': 2}.map(k, k)[0] | REVISED", "['b', 'a'][0] | SORTING"})
  void whatAnIncludeGivesAKeyedWriteIsReadAsIfItWereWrittenOut(String value, Dialect dialect) {
    Runbook runbook =
        runbook(
            "steps: [{id: b, include: p, args: {k: \"${{ %s }}\"}}]".formatted(value)
                + part(
                    "p",
                    "steps: [{id: w, tool: page, args: {k: '${{ input.k }}'}, idempotency_key: k, idempotency_window: 1h}]"));
    Tool tool = Fixtures.tool("effect: write\nurl: http://h");

    assertThat(KeyDialect.newestFor(runbook, _ -> tool)).isEqualTo(dialect);
  }
}
