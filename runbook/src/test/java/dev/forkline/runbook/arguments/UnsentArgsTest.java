package dev.forkline.runbook.arguments;

import static dev.forkline.runbook.Fixtures.json;
import static dev.forkline.runbook.Fixtures.problems;
import static dev.forkline.runbook.Fixtures.scope;
import static dev.forkline.runbook.Fixtures.stored;
import static dev.forkline.runbook.Fixtures.tool;
import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.runbook.Json;
import dev.forkline.runbook.expression.Dialect;
import dev.forkline.runbook.model.Demand;
import dev.forkline.runbook.model.Runbook;
import dev.forkline.runbook.model.Step;
import dev.forkline.runbook.tool.Tool;
import dev.forkline.runbook.tool.ToolEffect;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * An argument that no request holds stops a call by what the definitions say, never by its
 * spelling.
 */
class UnsentArgsTest {
  private static final String INPUT =
      "{'slip':{'selecter':'a'},'other':{'app':'a'},'mixed':{'name':'a','selecter':'b'},'pod':{'name':'a','uid':'b','ipv4':'c','code':1,'grace':null}}";

  private static String fields(String given) {
    String effect = given.startsWith("method: GET") ? "read" : "write";
    return "effect: " + effect + "\nurl: http://a.example\n" + expand(given).replace("; ", "\n");
  }

  private static String expand(String text) {
    return text.replace("<", "'${{ ").replace(">", " }}'");
  }

  private static String steps(String args) {
    return "kind: runbook\nname: r\nsteps: [{id: a, tool: t, args: " + expand(args) + "}]";
  }

  private static @Nullable String refusal(Tool pinned, Tool tool, String args, Dialect dialect) {
    Runbook runbook = Runbook.of(stored(steps(args)));
    Step step = runbook.steps().getFirst();
    Json given = ((Demand.Calls) step.evaluate(scope(runbook, INPUT))).args();
    return tool.effect() == ToolEffect.WRITE
        ? UnusedArgs.ofWrite(step, pinned, tool, given, dialect)
        : UnusedArgs.ofRead(step, pinned, tool, given, dialect);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      body: {s: <args.?selector>}; output: {asked: <args>} | {app: a} | app | new ones refused | stored ones fail
      body: {s: <args.?selector>}; output: {asked: <args>} | <input.slip> | selecter | whole objects refused | stored ones fail
      body: {s: <args.?selector>}; outcome: "has(args.selecter) ? null : null" | {selecter: a} | | accepted | stored ones run
      method: DELETE; query: {s: <args.?selector>}; output: args.app | {app: a} | app | new ones refused | stored ones fail
      method: DELETE; query: {s: <args.?selector>}; max_rate: 5; max_rate_per: app | {app: a} | app | new ones refused | stored ones fail
      body: {s: <args.f.?selector>} | {f: {app: a}} | f.app | new ones refused | stored ones fail
      body: {s: <args.f.?selector>} | {f: <input.slip>} | f.selecter | whole objects refused | stored ones fail
      body: {s: <args.f.?selector>} | {f: <input.other>} | f.app | whole objects refused | stored ones fail
      body: {s: <args.f.?selector>} | {f: <input.?slip.orValue({"selector": 1})>} | f.selecter | whole objects refused | stored ones fail
      body: {s: <args.f[0].?selector>} | {f: [{app: <input.pod.name>}]} | f.0.app | new ones refused | stored ones fail
      body: {s: <args.f[0].?selector>} | {f: [<input.slip>]} | f.0.selecter | whole objects refused | stored ones fail
      body: {s: <has(args.f.selector)>} | <true ? {"f": input.slip} : {}> | f.selecter | whole objects refused | stored ones fail
      method: DELETE; query: {s: <args.f.?selector>} | {f: <input.other>} | f.app | whole objects refused | stored ones fail
      method: GET; query: {s: <args.f.?selector>} | {f: {selecter: a}} | f.selecter | new ones refused | stored ones fail
      method: GET; query: {s: <args.?selector>}; output: args | {Selector: a} | Selector | new ones refused | stored ones fail
      method: GET; query: {s: <args.?selector>}; output: args | {app: a} | app | new ones refused | stored ones fail
      method: GET; query: {s: <args.f.?selector>} | {f: <input.pod>} | | accepted | stored ones run
      body: {s: <args.f.selector>} | {f: {selector: a, more: b}} | f.more | new ones refused | stored ones run
      body: {s: <args.text>}; output: {asked: <args>} | {text: a, label: b} | | accepted | stored ones run
      body: {s: <args.?note>}; output: args.label | {label: b} | | accepted | stored ones run
      body: {s: <args.?note>}; max_rate: 5; max_rate_per: team | {team: b} | | accepted | stored ones run
      body: {s: <args.?details>} | {details: <input.pod>} | | accepted | stored ones run
      body: [<args.p>, <args.p.?node>] | {p: <input.pod>} | | accepted | stored ones run
      body: [<args.p.?node>] | {p: <{"node": input.pod.name}>} | | accepted | stored ones run
      method: DELETE; query: {s: <args.?grace>}; output: args.label | {label: b, grace: <input.?grace>} | | accepted | stored ones run
      method: DELETE; query: {s: <args.p.name>} | {p: <input.pod>} | | accepted | stored ones run
      body: [<args.p.name>, <args.p.?node>] | {p: <input.pod>} | p.uid | whole objects refused | stored ones fail
          body: [<args.p.name>, <args.p.?node>]; ignore_spare_args: true | {p: <input.pod>} | | accepted | stored ones run
          body: [<args.p.name>, <args.p.?grace>] | {p: <input.pod>} | | whole objects refused | stored ones run
          body: [<args.p.code == 1 ? args.p.name : args.p.node>] | {p: <input.pod>} | | accepted | stored ones run
      body: [<args.p.name>, <args.p.?selector>] | {p: <input.mixed>} | p.selecter | whole objects refused | stored ones fail
      method: DELETE; query: {s: <args.p.name>, z: <args.p.?zone>} | {p: <input.pod>} | p.uid | whole objects refused | stored ones fail
      method: DELETE; query: {s: <args.p.name>, g: <args.p.?grace>} | {p: <input.pod>} | | whole objects refused | stored ones run
      method: DELETE; query: {s: <args.p.name>, n: <args.p.?node>}; ignore_spare_args: true | {p: <input.pod>} | | accepted | stored ones run
      method: DELETE; query: {s: <args.name>, n: <args.?node>}; ignore_spare_args: true | <input.pod> | | accepted | stored ones run
      body: {s: <args.f.?selector>}; ignore_spare_args: true | {f: {app: a}} | f.app | new ones refused | stored ones fail
      method: GET; query: {s: <args.?name>}; output: args.names | {names: [a]} | | accepted | stored ones run
      """)
  void itIsFoundWhenItsRunbookIsAppliedOrRun(
      String request, String args, @Nullable String name, String whenApplied, String whenRun) {
    Tool tool = tool(fields(request));
    String message = "never sends the argument \"" + name + "\"";

    assertThat(problems("kind: tool\nname: t\n" + fields(request) + "\n---\n" + steps(args)))
        .hasSize(whenApplied.equals("accepted") ? 0 : 1)
        .allMatch(
            problem ->
                problem.contains(
                    whenApplied.startsWith("whole") ? "from this whole object" : message));
    String refusal = refusal(tool, tool, args, Dialect.REVISED);
    if (whenRun.endsWith("fail")) {
      assertThat(refusal).contains(message);
    } else {
      assertThat(refusal).isNull();
    }
    assertThat(refusal(tool, tool, args, Dialect.ORIGINAL)).isNull();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "body: {s: <args.f.?app>} | body: {s: <args.f.?labels>}",
        "body: {s: <args.f>} | body: {s: <args.?g>}; output: args",
        "method: GET; query: {s: <args.f.?app>} | method: GET; query: {s: <args.f.?labels>}"
      })
  void aRunningWorkflowLosesNothingThatItsToolSentWhenItBegan(String before, String after) {
    assertThat(
            refusal(
                tool(fields(before)), tool(fields(after)), "{f: <input.other>}", Dialect.ORIGINAL))
        .contains("never sends");
  }

  @ParameterizedTest
  @CsvSource({
    "'name: string, node: {type: string, default: null}', 0",
    "'name: string, code: string', 1"
  })
  void declaredInputsThatAreAllSentMayBePassedWhole(String inputs, int problems) {
    String tool = "kind: tool\nname: t\n" + fields("body: [<args.name>, <args.?node>]");

    assertThat(problems(tool + "\n---\n" + steps("<input>") + "\ninputs: {" + inputs + "}"))
        .hasSize(problems);
  }

  @Test
  void aNoticeIsSentUnlessItMayDeleteTooMuch() {
    Tool page = tool(fields("body: {to: <args.f.?team>}"));
    Tool unlock =
        tool(
            fields(
                "method: DELETE; query: {n: <args.?name>, g: <args.?grace>}; output: args.team"));

    assertThat(UnusedArgs.ofNotice(page, json("{'f':{'taem':'a'}}"))).isNull();
    assertThat(UnusedArgs.ofNotice(unlock, json("{'team':'a','name':'b','grace':null}"))).isNull();
    assertThat(UnusedArgs.ofNotice(unlock, json("{'team':'a','name':'b'}"))).isNull();
    assertThat(UnusedArgs.ofNotice(unlock, json("{'team':'a'}"))).contains("\"team\"");
  }
}
