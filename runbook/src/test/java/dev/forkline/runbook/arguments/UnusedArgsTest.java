package dev.forkline.runbook.arguments;

import static dev.forkline.runbook.Fixtures.json;
import static dev.forkline.runbook.Fixtures.problems;
import static dev.forkline.runbook.Fixtures.runbook;
import static dev.forkline.runbook.Fixtures.tool;
import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.runbook.Fixtures;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.expression.Dialect;
import dev.forkline.runbook.model.Runbook;
import dev.forkline.runbook.model.Step;
import dev.forkline.runbook.tool.Tool;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class UnusedArgsTest {
  private static final String URL = "url: http://a.example\n";

  @ParameterizedTest
  @ValueSource(
      strings = {
        "body: {s: '${{ args.?severity }}'}",
        "form: {s: '${{ args.?severity }}'}",
        "body: null\nquery: {s: '${{ args.?severity }}'}"
      })
  void aTemplateMustUseEachArgumentThatAStepNames(String request) {
    assertThat(
            problems(
                "kind: tool\nname: t\neffect: write\n"
                    + URL
                    + request
                    + "\n---\nkind: runbook\nname: r\nsteps: [{id: a, tool: t, args: {severty: info}}]"))
        .singleElement()
        .asString()
        .contains("never uses the argument \"severty\"", "Change it to \"severity\"");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "input.careful ? {'name': 'a', 'dry_run': true} : input",
        "cel.bind(n, 'a', {'name': n, 'dry_run': true})",
        "input.?given.orValue({'name': 'a', 'dry_run': true})"
      })
  void aNameThatAnExpressionSpellsOutIsNoSpareOne(String expression) {
    String fields = "effect: write\nbody: {pod: '${{ args.name }}'}\n" + URL;
    String steps =
        "kind: runbook\nname: r\nsteps: [{id: a, tool: t, args: \"${{ " + expression + " }}\"}]";
    Step step = Runbook.of(Fixtures.stored(steps)).steps().getFirst();
    Tool tool = tool(fields);

    assertThat(problems("kind: tool\nname: t\n" + fields + "---\n" + steps))
        .singleElement()
        .asString()
        .contains("never uses the argument \"dry_run\"");
    assertThat(
            UnusedArgs.ofWrite(
                step, tool, tool, json("{'name':'a','dry_run':true}"), Dialect.REVISED))
        .contains("\"dry_run\"");
    assertThat(
            UnusedArgs.ofWrite(
                step, tool, tool, json("{'name':'a','ready':true}"), Dialect.REVISED))
        .isNull();
  }

  @Test
  void aNoticeThatIsNoDeletionIsSentWhateverItsSpareArguments() {
    Tool page = tool("effect: write\nbody: {to: '${{ args.?team }}'}\n" + URL);

    assertThat(UnusedArgs.ofNotice(page, json("{'team':'a','severity':1}"))).isNull();
    assertThat(UnusedArgs.ofNotice(page, json("{'alertname':'a','severity':1}"))).isNull();
    assertThat(UnusedArgs.ofNotice(page, json("{'taem':'a'}"))).isNull();
  }

  @Test
  void aStepsWriteFailsOnlyIfItsSpareArgumentMayBeMisnamed() {
    Tool page = tool("effect: write\nbody: {to: '${{ args.?team }}'}\n" + URL);

    assertThat(ofWholeInput(page, "{'team':'a','severity':1}")).isNull();
    assertThat(ofWholeInput(page, "{'taem':'a'}")).contains("\"taem\"");
  }

  @Test
  void aNameThatOnlyTheOutputMissesMakesNoSpareArgumentSuspect() {
    Tool page = tool("effect: write\nbody: {to: '${{ args.team }}'}\noutput: args.?label\n" + URL);

    assertThat(ofWholeInput(page, "{'team':'a','severity':1}")).isNull();
  }

  private static @Nullable String ofWholeInput(Tool tool, String input) {
    Step step = runbook("steps: [{id: a, tool: logs, args: '${{ input }}'}]").steps().getFirst();
    return UnusedArgs.ofWrite(step, tool, tool, json(input), Dialect.REVISED);
  }

  @Test
  void aDeletionMustUseEachArgumentThatHasAValue() {
    Tool purge = tool("effect: write\nmethod: DELETE\nquery: {s: '${{ args.?selector }}'}\n" + URL);

    assertThat(UnusedArgs.ofNotice(purge, json("{'selecter':'a'}"))).contains("\"selecter\"");
    assertThat(UnusedArgs.ofNotice(purge, json("{'other':null,'selector':{'a':1}}"))).isNull();
    assertThat(UnusedArgs.ofNotice(tool("effect: write\n" + URL), json("{'any':1}"))).isNull();
  }

  @Test
  void aReadMayLeaveOutPartOfAnObjectButLosesNothingThatWasMeantForIt() {
    Tool old = tool("effect: read\nmethod: GET\nquery: {s: '${{ args.?selector }}'}\n" + URL);
    Tool renamed = tool("effect: read\nmethod: GET\nquery: {s: '${{ args.?labels }}'}\n" + URL);
    List<Step> steps =
        runbook(
                "steps: [{id: a, tool: logs, args: '${{ input }}'}, {id: b, tool: logs, args: {more: 1, selector: a}}]")
            .steps();
    Json args = json("{'more':1,'selector':'a'}");

    assertThat(UnusedArgs.ofRead(steps.get(0), old, old, args, Dialect.REVISED)).isNull();
    assertThat(UnusedArgs.ofRead(steps.get(0), old, renamed, args, Dialect.ORIGINAL))
        .contains("\"selector\"");
    assertThat(UnusedArgs.ofRead(steps.get(1), old, old, args, Dialect.ORIGINAL)).isNull();
    assertThat(UnusedArgs.ofRead(steps.get(1), old, old, args, Dialect.REVISED))
        .contains("\"more\"");
  }
}
