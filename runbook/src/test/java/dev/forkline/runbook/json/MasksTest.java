package dev.forkline.runbook.json;

import static dev.forkline.runbook.Fixtures.json;
import static dev.forkline.runbook.Fixtures.runbook;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.TextNode;
import dev.forkline.runbook.Fixtures;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.model.Demand;
import dev.forkline.runbook.model.Invocation;
import dev.forkline.runbook.model.Runbook;
import dev.forkline.runbook.scope.Scope;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A reply that held the secrets "elastic" and "424242". */
class MasksTest {
  private static final Json REPLY =
      masked(
          "{'node':'elasticsearch-2','zone':'b','said':'[secret]','port':94242421,"
              + "'pods':[{'name':'a','env':'elastic','n':2},{'name':'b','env':'x','n':1}],"
              + "'names':['elastic-1','web'],'sizes':{'elastic-1':5,'424242-1':6,'web':7}}");

  private static Json masked(String reply) {
    return Json.trusted(
        Masks.apply(json(reply).bytes(), text -> text.replaceAll("elastic|424242", Masks.TEXT)));
  }

  @Test
  void aKeyThatIsWhollyMaskedMayHaveBeenAShortOne() {
    assertThat(Masks.mayHide(Masks.TEXT, "eu")).isTrue();
    assertThat(Masks.mayHide(Masks.TEXT + "-1", "eu-1")).isFalse();
  }

  private static Scope scope(Runbook runbook) {
    return Fixtures.scope(runbook, "{'key':'elastic-1'}")
        .with(0, runbook.steps().getFirst().view(REPLY));
  }

  private static Demand demand(String step) {
    Runbook runbook = runbook("steps: [{id: a, tool: logs}, {id: b, " + step + "}]");
    return runbook.steps().get(1).evaluate(scope(runbook));
  }

  private static Demand write(String expression) {
    String template = "${{ " + expression.replace("$.", "steps.a.") + " }}";
    return demand("tool: page, args: {v: " + TextNode.valueOf(template) + "}");
  }

  private static void assertRefused(Demand demand) {
    assertThat(demand)
        .isInstanceOfSatisfying(
            Demand.Invalid.class, it -> assertThat(it.error()).contains("masked a secret"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " -> ",
      quoteCharacter = '`',
      textBlock =
          """
      $.zone -> "b"
      $.said -> "[secret]"
      $.said.upperAscii() -> "[SECRET]"
      [has($.node), $.node != null, 'node' in steps.a, $.?node.hasValue(), has($.gone)] -> [true,true,true,true,false]
      [size($.pods), size($.names), size($.sizes), size(steps.a)] -> [2,2,3,7]
      [$.pods != [], $.names == [], 'web' in $.names, $.names[size($.names) - 1]] -> [true,false,true,"web"]
      $.pods.filter(p, has(p.env) && p.env != null).sortBy(p, p.n).map(p, p.?name.orValue('')) -> ["b","a"]
      ($.pods + $.pods).reverse().slice(0, 1) -> [{"name":"b","env":"x","n":1}]
      [$.sizes.web, $.sizes.?cart.orValue(0), $.sizes[$.names[1]]] -> [7,0,7]
      $.zone == 'b' ? 'near' : $.node -> "near"
      $.names.exists(n, n == 'web') -> true
      """)
  void whatDoesNotRestOnAMaskedValueIsKnown(String expression, String value) {
    var args = new Invocation(Json.parse("{\"v\":" + value + "}"), null);

    assertThat(write(expression)).isEqualTo(new Demand.Calls(List.of(args), false));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "$.node",
        "steps.a",
        "steps",
        "$.pods",
        "$.sizes",
        "$.port",
        "$.port > 1",
        "[$.node]",
        "$.?node.orValue('')",
        "$.node + ''",
        "size($.node)",
        "$.node == 'elasticsearch-2'",
        "$.node != $.said",
        "$.node.startsWith('e')",
        "$.node.matches('e')",
        "string($.node)",
        "type($.port) == int",
        "bytes($.node)",
        "{$.node: 1}.size()",
        "'elastic-1' in $.names",
        "$.node in ['a']",
        "$.names.join()",
        "'%s'.format([$.names])",
        "$.names.sort()[1]",
        "size($.names.distinct())",
        "$.pods.sortBy(p, p.env)[0].n",
        "$.pods.filter(p, p.n > 1)",
        "$.pods.filter(p, p.env == 'x').size()",
        "$.pods[0] == $.pods[0]",
        "json.encode($.pods)",
        "json.decode($.node)",
        "$.sizes['elastic-1']",
        "$.sizes[?input.key].orValue(0)",
        "$.sizes.?x12345_1.orValue($.sizes[?'elastic-1'].orValue(0))",
        "input.key in $.sizes",
        "$.sizes['[secret]-1']",
        "$.sizes.map(k, k)",
        "$.sizes.filter(k, k.endsWith('1')).size()"
      })
  void whatReadsAMaskedValueFails(String expression) {
    assertRefused(write(expression));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "tool: page, args: '${{ steps.a }}'",
        "tool: logs, args: {text: 'on ${{ steps.a.node }}'}",
        "tool: page, args: {text: 'all: ${{ steps.a.pods }}'}",
        "tool: page, if: 'steps.a.node == \"x\"'",
        "tool: page, for_each: steps.a.names, args: {name: '${{ item }}'}",
        "tool: page, idempotency_key: '${{ steps.a.node }}', idempotency_window: 1m",
        "approval: {message: '${{ steps.a.node }}'}",
        "wait: '${{ steps.a.node }}'"
      })
  void noFieldOfAStepTakesAMaskedValue(String step) {
    assertRefused(demand(step));
  }

  @Test
  void aListMayHoldMaskedValuesThatItsCallsDoNotUse() {
    assertThat(demand("tool: page, for_each: 'steps.a.pods.reverse()', args: {p: '${{ item.n }}'}"))
        .isEqualTo(
            new Demand.Calls(
                List.of(
                    new Invocation(json("{'p':1}"), null), new Invocation(json("{'p':2}"), null)),
                true));
  }

  @Test
  void neitherTheOutputNorANoticeTakesOne() {
    Runbook runbook =
        runbook(
            """
            steps: [{id: a, tool: logs}]
            output: {pods: "${{ steps.a.pods }}"}
            on_failure: {tool: page, args: {node: "${{ steps.a.node }}"}}
            """);

    assertThat(runbook.output(scope(runbook)).error()).startsWith("output.pods[0].env has a value");
    assertThat(requireNonNull(runbook.onFailure()).args(scope(runbook), "a", "").error())
        .contains("masked a secret");
  }

  @Test
  void whatIsLearnedOfAReplyHoldsNoMask() {
    assertThat(
            Json.of(Masks.omit(masked("{'a':[1,'elastic',2],'b':'elastic','elastic':2}").tree())))
        .isEqualTo(json("{'a':[1]}"));
  }

  @Test
  void theMarkOutlastsATreeAndCannotComeFromOutside() {
    for (Json reply : List.of(masked("'elastic'"), masked("[{'elastic':1}]"), masked("424242"))) {
      assertThat(Masks.find(Json.array(List.of(Json.of(reply.tree()))).tree())).isNotNull();
      assertThat(Masks.find(Json.parse(reply.bytes()).tree())).isNull();
    }
  }
}
