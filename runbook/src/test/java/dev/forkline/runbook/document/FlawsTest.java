package dev.forkline.runbook.document;

import static dev.forkline.runbook.Fixtures.json;
import static dev.forkline.runbook.Fixtures.problems;
import static dev.forkline.runbook.Fixtures.runbook;
import static dev.forkline.runbook.Fixtures.scope;
import static dev.forkline.runbook.Fixtures.stored;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.forkline.runbook.call.RequestBuilder;
import dev.forkline.runbook.call.RequestException;
import dev.forkline.runbook.expression.Dialect;
import dev.forkline.runbook.lint.StaleTime;
import dev.forkline.runbook.model.Demand;
import dev.forkline.runbook.model.Runbook;
import dev.forkline.runbook.model.Step;
import dev.forkline.runbook.tool.Tool;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Definitions that an earlier release accepted, though they cannot mean what they say. */
class FlawsTest {
  private static final String RUNBOOK = "kind: runbook\nname: r\n";
  private static final String INPUT = "{'env':'prod','line':'an OOM','pods':['a','b']}";

  @ParameterizedTest
  @CsvSource(
      delimiterString = " -> ",
      quoteCharacter = '`',
      textBlock =
          """
      if: input.line.matches('\\bOOM\\b') -> raw string
      if: input.line.matches('\\b' + input.env + '\\b') -> raw string
      if: input.line.matches('why\\?') -> raw string
      if: "input.line.matches('\\x08OOM')" -> raw string
      args: ${{ {input.env:strings.quote('\\bOOM')} }} -> raw string
      if: "'${{ input.env }}' != 'prod'" -> not filled in
      if: ${{ '${{ input.env }}' != 'prod' }} -> not filled in
      for_each: "'${{ input.env }},b'.split(',')" -> not filled in
      args: {a: "${{ '${{ input.env }}' == 'prod' }}"} -> not filled in
      for_each: input.pods; args: {p: '${{ item }}'}; idempotency_key: k; idempotency_window: 1m -> only the first
      for_each: input.pods; args: {p: '${{ index }}'}; idempotency_key: '${{ input.env }}'; idempotency_window: 1m -> only the first
      """)
  void aNewOneIsRefusedAndAStoredOneFailsItsStep(String fields, String why) {
    String yaml = RUNBOOK + "steps:\n- id: a\n  tool: page\n  " + fields.replace("; ", "\n  ");
    Runbook stored = Runbook.of(stored(yaml));
    Step step = stored.steps().getFirst();

    assertThat(problems(yaml)).singleElement().asString().contains(why);
    assertThat(step.evaluate(scope(stored, INPUT)))
        .isInstanceOf(Demand.Invalid.class)
        .asString()
        .contains(why);
    assertThat(step.evaluate(scope(stored, INPUT).in(Dialect.ORIGINAL)))
        .isNotInstanceOf(Demand.Invalid.class);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "if: input.line.matches(r'\\bOOM\\b') && input.line.matches('\\\\bOOM')",
        "if: input.line.replace('\\b', '') != '${{'",
        "args: {a: \"${{ '${{ input.env }}' }}\", b: \"${{ '${{ github.sha }}' + input.env }}\"}",
        "for_each: input.pods; args: {p: '${{ item }}'}; idempotency_key: 'k/${{ item }}'; idempotency_window: 1m"
      })
  void whatSaysWhatItMeansStillRuns(String fields) {
    Runbook runbook = runbook("steps:\n- id: a\n  tool: page\n  " + fields.replace("; ", "\n  "));

    assertThat(runbook.steps().getFirst().evaluate(scope(runbook, INPUT)))
        .isInstanceOf(Demand.Calls.class);
  }

  @Test
  void aStoredToolIsNotCalledIfItCouldNotJudgeTheReply() throws RequestException {
    String yaml =
        "kind: tool\nname: t\neffect: write\nurl: http://h\noutcome: |\n  body.matches('\\berror') ? 'failed' : null";
    Tool stored = Tool.of(stored(yaml));

    assertThat(problems(yaml)).singleElement().asString().contains("raw string");
    assertThatThrownBy(
            () -> RequestBuilder.build(stored, Dialect.REVISED, json("{}"), "k", _ -> null))
        .hasMessageContaining("raw string");
    assertThat(RequestBuilder.build(stored, Dialect.ORIGINAL, json("{}"), "k", _ -> null).method())
        .isEqualTo("POST");
  }

  @Test
  void aDefaultWithAPlaceholderIsNotUsed() {
    String yaml =
        RUNBOOK
            + "inputs: {a: any, to: {type: string, default: '#inc-${{ input.a }}'}}\nsteps: [{id: a, wait: 1s}]";
    Runbook stored = Runbook.of(stored(yaml));

    assertThat(problems(yaml)).singleElement().asString().contains("not filled in");
    assertThatThrownBy(() -> stored.admit(json("{'a':1}"), Dialect.REVISED))
        .hasMessageContaining("not filled in");
    stored.admit(json("{'a':1,'to':'x'}"), Dialect.REVISED);
    assertThat(stored.checkInput(json("{'a':1}")).toString()).contains("#inc-");
  }

  @ParameterizedTest
  @CsvSource({"live-read, 1m, true", "read, 5s, true", "read, 1m, false"})
  void aReadThatMustBeFreshDoesNotAskAboutAPreparedTime(
      String effect, String freshFor, boolean stale) {
    String tool =
        "kind: tool\nname: t\nurl: http://h\neffect: " + effect + "\nfresh_for: " + freshFor;
    String steps = "steps: [{id: a, tool: t, args: {time: '${{ int(workflow.started_at) }}'}}]\n";

    assertThat(problems(RUNBOOK + steps + "---\n" + tool)).isEmpty();
    assertThat(problems(RUNBOOK + steps + "prepare: true\n---\n" + tool)).hasSize(stale ? 1 : 0);
    assertThat(StaleTime.isIn(_ -> Tool.of(stored(tool)), Runbook.of(stored(RUNBOOK + steps))))
        .isEqualTo(stale);
  }
}
