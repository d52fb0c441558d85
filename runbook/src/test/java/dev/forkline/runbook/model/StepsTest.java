package dev.forkline.runbook.model;

import static dev.forkline.runbook.Fixtures.json;
import static dev.forkline.runbook.Fixtures.runbook;
import static dev.forkline.runbook.Fixtures.scope;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.runbook.Evaluated;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.layout.InvalidInputException;
import dev.forkline.runbook.scope.Scope;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class StepsTest {
  private static final Runbook CHECKOUT =
      runbook(
          """
      steps:
        - id: errors
          tool: logs
          args: {service: "${{ input.service }}", filter: "level=error"}
        - id: upstream
          tool: logs
          if: steps.errors.hits > 100
          args: {service: "${{ steps.errors.culprit }}", filter: "${{ steps.errors.signature }}"}
        - id: wake
          tool: page
          args:
            reason: "${{ steps.upstream != null ? steps.upstream.signature : 'unknown' }}"
          idempotency_key: "${{ input.service }}/${{ steps.errors.signature }}"
          idempotency_window: 30m
          on_doubt: continue
      output: {incident: "${{ steps.wake.incident }}"}
      on_failure:
        tool: page
        args: {text: "${{ failure.step }}: ${{ failure.reason }}", paged: "${{ steps.wake != null }}"}
      """);
  private static final String INPUT = "{'service':'checkout'}";
  private static final String FEW_ERRORS =
      "{'id':'r-1','hits':12,'culprit':'cart','signature':'timeout','text':['x']}";

  private static Demand call(String args, @Nullable String key) {
    return new Demand.Calls(List.of(new Invocation(json(args), key)), false);
  }

  private static Demand last(String steps, String... outputs) {
    Runbook runbook = runbook("steps:\n- {id: a, tool: logs}\n" + steps);
    return runbook.steps().getLast().evaluate(scope(runbook, INPUT, outputs));
  }

  @Test
  void aSkippedStepReadsAsNull() {
    List<Step> steps = CHECKOUT.steps();
    Scope scope = scope(CHECKOUT, INPUT, FEW_ERRORS, "null", "{'incident':5}");
    assertThat(steps.get(0).evaluate(scope))
        .isEqualTo(call("{'service':'checkout','filter':'level=error'}", null));
    assertThat(steps.get(1).evaluate(scope)).isEqualTo(new Demand.Skip());
    assertThat(steps.get(2).evaluate(scope))
        .isEqualTo(call("{'reason':'unknown'}", "checkout/timeout"));
    assertThat(CHECKOUT.output(scope).value()).isEqualTo(json("{'incident':5}"));
    assertThat(steps.get(2).idempotencyWindowMillis()).isEqualTo(1_800_000);
    assertThat(steps.get(2).continuesOnDoubt()).isTrue();
  }

  @Test
  void dependenciesAndViewsComeFromTheExpressions() {
    List<Step> steps = CHECKOUT.steps();
    assertThat(steps.get(1).conditionDependencies()).containsExactly(0);
    assertThat(steps.get(2).conditionDependencies()).isEmpty();
    assertThat(steps.get(2).dependencies()).containsExactly(0, 1);
    assertThat(Objects.requireNonNull(steps.get(0).usage()).parts().keySet())
        .containsExactly("culprit", "hits", "signature");
    assertThat(steps.get(0).neededOutput(null)).containsExactly("/culprit", "/hits", "/signature");
    assertThat(Json.of(steps.get(0).view(json(FEW_ERRORS))))
        .isEqualTo(json("{'culprit':'cart','hits':12,'signature':'timeout'}"));
  }

  @Test
  void aConstantIndexKeepsOneItemAndAComputedOneKeepsAll() {
    Runbook runbook =
        runbook(
            """
        steps:
          - {id: a, tool: logs}
          - {id: b, tool: logs, args: {x: "${{ steps.a.r[1].m.s }}", y: "${{ steps.a.q[input.i].z }}"}}
        """);
    JsonNode view =
        runbook
            .steps()
            .getFirst()
            .view(json("{'r':[{'m':1},{'m':{'s':2,'t':3}},4],'q':[{'z':1,'w':2}]}"));
    assertThat(Json.of(view)).isEqualTo(json("{'q':[{'w':2,'z':1}],'r':[null,{'m':{'s':2}}]}"));
  }

  @Test
  void aComputedStepIdDependsOnEveryEarlierStep() {
    Runbook runbook =
        runbook(
            """
        steps:
          - {id: a, tool: logs}
          - {id: b, tool: logs}
          - {id: c, tool: logs, args: "${{ steps[input.from] }}"}
        """);
    Step last = runbook.steps().getLast();
    assertThat(last.dependencies()).containsExactly(0, 1);
    assertThat(last.evaluate(scope(runbook, "{'from':'b'}", "1", "{'x':2}")))
        .isEqualTo(call("{'x':2}", null));
  }

  @Test
  void aConditionOnAnUnknownOutputHasNoAnswer() {
    Step upstream = CHECKOUT.steps().get(1);
    assertThat(upstream.skipped(scope(CHECKOUT, INPUT))).isNull();
    assertThat(upstream.skipped(scope(CHECKOUT, INPUT, FEW_ERRORS))).isTrue();
    assertThat(upstream.skipped(scope(CHECKOUT, INPUT, "{'hits':100.5}"))).isFalse();
  }

  @Test
  void aConditionMustBeTrueOrFalse() {
    assertThat(last("- {id: b, tool: logs, if: steps.a}", "1"))
        .isEqualTo(
            new Demand.Invalid("cannot evaluate `steps.a`: it gives a number, not true or false"));
  }

  @Test
  void aNoticeSeesStepsThatWereNotReachedAsNull() {
    Evaluated args =
        requireNonNull(CHECKOUT.onFailure()).args(scope(CHECKOUT, INPUT), "errors", "HTTP 400");
    assertThat(args.value()).isEqualTo(json("{'text':'errors: HTTP 400','paged':false}"));
  }

  @Test
  void forEachMakesOneCallForEachItem() {
    String step = "- {id: b, tool: logs, for_each: steps.a, args: {pod: '${{ item.name }}'}}";
    assertThat(last(step, "[{'name':'x'},{'name':'y'}]"))
        .isEqualTo(
            new Demand.Calls(
                List.of(
                    new Invocation(json("{'pod':'x'}"), null),
                    new Invocation(json("{'pod':'y'}"), null)),
                true));
    assertThat(last(step, "[]")).isEqualTo(new Demand.Calls(List.of(), true));
    assertThat(last(step, "[{'name':'x'},{}]").toString())
        .contains("item 1: cannot evaluate `item.name`");
    assertThat(last(step, "null").toString()).contains("must be a list");
    assertThat(last(step, Collections.nCopies(1_001, 1).toString()).toString())
        .contains("the limit is 1000");
  }

  @Test
  void theItemsOfAForEachShareOneBudget() {
    String step = "- {id: b, tool: logs, for_each: steps.a.l, args: {n: '${{ size(steps.a.s) }}'}}";
    String text = "'s':'" + "x".repeat(1 << 20) + "'";
    assertThat(last(step, "{" + text + ",'l':[1,2]}")).isInstanceOf(Demand.Calls.class);
    assertThat(last(step, "{" + text + ",'l':" + Collections.nCopies(1_000, 1) + "}").toString())
        .contains("more work than one step may do");
  }

  @Test
  void waitsAndApprovalsCanUseEarlierOutputs() {
    assertThat(last("- {id: b, wait: '${{ steps.a }}s'}", "1.5")).isEqualTo(new Demand.Wait(1_500));
    assertThat(
            last(
                "- {id: b, wait: \"${{ timestamp(0) - workflow.started_at + duration('1799999940s') }}\"}",
                "1"))
        .as("until a time that has passed")
        .isEqualTo(new Demand.Wait(0));
    assertThat(last("- {id: b, wait: '${{ steps.a }}'}", "5").toString())
        .contains("not a duration");
    assertThat(last("- {id: b, approval: {message: 'Scale to ${{ steps.a }}?', timeout: 1h}}", "3"))
        .isEqualTo(new Demand.Approval("Scale to 3?", 3_600_000));
  }

  @Test
  void pollingEndsWhenTheOutputMeetsTheCondition() {
    Runbook runbook =
        runbook(
            "steps: [{id: a, tool: logs}, {id: b, tool: logs, until: output.ready >= steps.a.want, every: 2s, for: 1m}]");
    Poll poll = requireNonNull(runbook.steps().getLast().poll());
    Scope scope = scope(runbook, INPUT, "{'want':3}");
    assertThat(poll.done(scope, json("{'ready':2}")).value()).hasToString("false");
    assertThat(poll.done(scope, json("{'ready':3}")).value()).hasToString("true");
    assertThat(poll.done(scope, json("{}")).error()).contains("output has no key \"ready\"");
    assertThat(List.of(poll.everyMillis(), poll.forMillis())).containsExactly(2_000L, 60_000L);
  }

  @Test
  void usesAreTheTestsAndValuesAskedOfOneStepEach() {
    Runbook runbook =
        runbook(
            """
     steps:
       - {id: a, tool: logs}
       - {id: b, tool: logs}
       - id: c
         tool: logs
         if: steps.a.hits > input.limit && steps.b.l.exists(x, x > 1) && steps.a.n < steps.b.n
         args: {who: "${{ steps.b != null ? steps.b.owner : 'nobody' }}"}
     """);
    Scope scope = scope(runbook, "{'limit':5}", "{'hits':9,'n':1}", "{'l':[0],'owner':'ann'}");
    assertThat(runbook.steps().getLast().uses())
        .map(
            use ->
                use.step()
                    + " "
                    + use.argument()
                    + " "
                    + use.text()
                    + " = "
                    + use.answer(scope, requireNonNull(scope.view(use.step()))))
        .containsExactly(
            "0 null steps.a.hits > input.limit = true",
            "1 null steps.b.l.exists(x, x > 1) = false",
            "0 null steps.a.n = 1",
            "1 null steps.b.n = ",
            "1 who steps.b != null = true",
            "1 who steps.b.owner = \"ann\"");
  }

  @Test
  void aSharedKeyIsNeverNullOrEmpty() {
    String step =
        "- {id: b, tool: page, idempotency_key: '${{ steps.a }}', idempotency_window: 1h}";
    assertThat(last(step, "null")).isInstanceOf(Demand.Invalid.class);
    assertThat(last(step, "''")).isInstanceOf(Demand.Invalid.class);
    assertThat(last(step, "7")).isEqualTo(call("{}", "7"));
  }

  @Test
  void argumentsMayBeLargeButNotWithoutEnd() {
    String megabyte = "'" + "x".repeat(1 << 20) + "'";
    assertThat(last("- {id: b, tool: logs, args: {x: '${{ steps.a }}'}}", megabyte))
        .isInstanceOf(Demand.Calls.class);
    assertThat(
            last(
                "- {id: b, tool: logs, args: {x: [&a '${{ steps.a }}', *a, *a, *a, *a]}}",
                megabyte))
        .isEqualTo(new Demand.Invalid("\"args\" is larger than the limit of 4194304 bytes"));
  }

  @Test
  void declaredInputsGetDefaultsAndTypes() {
    Runbook runbook =
        runbook(
            """
        inputs:
          service: string
          replicas: {type: integer, default: 3}
          zone: {type: string, enum: [eu, us], default: null}
        steps: [{id: a, tool: logs}]
        """);
    assertThat(runbook.checkInput(json(INPUT)))
        .isEqualTo(json("{'replicas':3,'service':'checkout'}"));
    assertThatThrownBy(
            () -> runbook.checkInput(json("{'replicas':'3','zone':'mars','servce':'x'}")))
        .isInstanceOf(InvalidInputException.class)
        .hasMessageContainingAll(
            "\"replicas\" must be of type integer",
            "\"service\" is required",
            "one of [\"eu\", \"us\"]",
            "Change it to \"service\"");
    assertThat(CHECKOUT.checkInput(json("{'any':1}"))).isEqualTo(json("{'any':1}"));
  }
}
