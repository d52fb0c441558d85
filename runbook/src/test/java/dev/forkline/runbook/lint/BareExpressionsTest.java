package dev.forkline.runbook.lint;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.TextNode;
import dev.forkline.runbook.Fixtures;
import dev.forkline.runbook.model.Runbook;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BareExpressionsTest {
  private static final String HEAD = "kind: runbook\nname: r\nsteps:\n- {id: a, wait: 1s}\n- ";

  @ParameterizedTest
  @ValueSource(
      strings = {
        "input.service",
        " input.?service.orValue('none')\n",
        "input['service']",
        "input[ \"service\" ]",
        "json.encode(input)",
        "args.service",
        "inputs.service",
        "input",
        "steps.a.culprit",
        "workflow.id",
        "page-input.service",
        "'page/' + input.service",
        "string(input.n)",
        "$input.service",
        "{input.service}",
        "{{ input.service }}",
        "page/${input.service}",
        "page/${service}",
        "{{ .Labels.service }}",
        "$ {{ input.service }}",
        "${{ input.team }}/input.service",
        "${{ input.team }}/{{ input.service }}"
      })
  void aKeyThatOnlyLooksComputedIsRefused(String key) {
    for (String step : new String[] {keyed(key), "together: [" + keyed(key) + "]"}) {
      assertThat(Fixtures.problems(HEAD + step))
          .singleElement()
          .asString()
          .contains("is plain text", "${{");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "checkout-outage",
        "user_input.failed",
        "argo.workflow.id",
        "workflow.failed",
        "next-steps.txt",
        "bad input. Retry",
        "item",
        "page/${{ input.service }}",
        "input.${{ input.kind }}",
        "${{ 'input.service' }}"
      })
  void anyOtherKeyIsTaken(String key) {
    assertThat(Fixtures.problems(HEAD + keyed(key))).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"item", "item.name", "page/{item}", "page/$item", "index", "string(item)"})
  void aLoopsKeyThatOnlyLooksComputedIsRefused(String key) {
    String step = keyed(key).replace("id: w,", "id: w, for_each: input.list,");

    assertThat(Fixtures.problems(HEAD + step)).singleElement().asString().contains("is plain text");
  }

  @ParameterizedTest
  @ValueSource(strings = {"[cart, input.s]", "['{{ steps.a.b }}']", "[{name: '${input.s}'}]"})
  void aListedItemThatOnlyLooksComputedIsRefused(String list) {
    assertThat(Fixtures.problems(HEAD + "{id: w, tool: page, for_each: " + list + "}"))
        .singleElement()
        .asString()
        .contains("is plain text");
  }

  @Test
  void otherItemsAndAllArgumentsStayText() {
    String step =
        "{id: w, tool: page, for_each: [input.csv, steps.txt, '{{ job }}', see input.s],"
            + " args: {field: input.s}}\ninputs: {s: {type: string}}";

    assertThat(Fixtures.problems(HEAD + step)).isEmpty();
  }

  @Test
  void aStoredOneStillLoads() {
    assertThat(Runbook.of(Fixtures.stored(HEAD + keyed("input.service"))).steps()).hasSize(2);
  }

  private static String keyed(String key) {
    return "{id: w, tool: page, idempotency_window: 1h, idempotency_key: %s}"
        .formatted(TextNode.valueOf(key));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "lock: {key: input.host}",
        "lock: {key: 'site/{{ input.host }}', if_busy: skip}",
        "labels: {service: input.service}",
        "labels: {service: '${service}'}"
      })
  void aLocksKeyOrALabelThatOnlyLooksComputedIsRefused(String field) {
    assertThat(Fixtures.problems(HEAD + "{id: w, tool: page}\n" + field))
        .singleElement()
        .asString()
        .contains("is plain text", "${{");
  }

  @Test
  void anyOtherLockOrLabelIsTaken() {
    String fields = "lock: {key: deploys}\nlabels: {side: input, service: '${{ input.service }}'}";

    assertThat(Fixtures.problems(HEAD + "{id: w, tool: page}\n" + fields)).isEmpty();
  }
}
