package dev.forkline.e2e.contract;

import static dev.forkline.e2e.rig.Terse.fill;
import static dev.forkline.e2e.rig.Terse.json;
import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.e2e.rig.Api;
import dev.forkline.e2e.rig.Command;
import dev.forkline.e2e.rig.Story;
import dev.forkline.e2e.rig.Tool;
import dev.forkline.e2e.rig.Workflow;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Putting tools and runbooks. */
abstract class DefinitionStories extends Story {
  @Test
  void aDocumentMayCarryItsKindAndNameOrLeaveThemToThePath() {
    for (String head : List.of("", "kind: '%1$s',", "name: '%2$s',", "kind: '%s', name: '%s',")) {
      Tool tool = tools.tool(fresh("tool"));
      String runbook = fresh("runbook");
      api.put(
              "/tools/" + tool,
              json("{%s effect: 'read', url: '%s'}", fill(head, "tool", tool), tool.url()))
          .isCreated();
      api.put(
              "/runbooks/" + runbook,
              json("{%s steps: [{id: 'a', tool: '%s'}]}", fill(head, "runbook", runbook), tool))
          .isCreated();
      assertAt(start(runbook).ends("completed"), "/steps/0/args", "{}");
    }
  }

  @Test
  void everyNodeCanUseADefinitionAsSoonAsItIsAnswered() {
    List<Api> nodes = cluster.coordinators().stream().map(cluster::api).toList();
    String runbook = fresh("runbook");
    for (int round = 0; round < 6; round++) {
      Tool tool = tools.tool(fresh("tool"));
      nodes
          .get(round % 3)
          .put("/tools/" + tool, json("{effect: 'read', url: '%s'}", tool.url()))
          .isCreated();
      nodes
          .get((round + 1) % 3)
          .put("/runbooks/" + runbook, json("{steps: [{id: 'a', tool: '%s'}]}", tool))
          .is(200, 201);
      var workflow = new Workflow(nodes.get((round + 2) % 3), fresh("workflow"));
      workflow.api().put(workflow.path(), json("{runbook: '%s', input: {}}", runbook)).isCreated();
      workflow.ends("completed");
      assertThat(tool.callsOf(workflow)).isNotEmpty();
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "effect: 'read', fresh_for: '1.5s', timeout: '2500ms', retry_for: '0.5h'",
        "effect: 'read', fresh_for: '0s', retry_for: '0s'",
        "effect: 'read', fresh_for: '7d', timeout: '1h', retry_for: '7d'",
        "effect: 'read', max_concurrency: 1000000, max_rate: 1000000, max_burst: 1000000",
        "effect: 'read', max_rate: 0.01, max_rate_per: 'n'",
        "effect: 'read', max_rate: 10.0, max_burst: 10.0, max_concurrency: 4.0",
        "effect: 'read', max_burst: 5",
        "effect: 'read', max_rate_per: 'n'",
        "effect: 'live-read', fresh_for: '1m', max_concurrency: 1",
        "effect: 'write', deduplicates: '24h', not_applied: [429, 503, 409, 408, 400]",
        "effect: 'write', deduplicates: '365d', not_applied: [], affects: []",
        "effect: 'write', deduplicates: '2s'",
        "effect: 'write', affects: ['not-defined-yet']",
      })
  void everyToolThatTheFieldsAllowCanBeCalled(String fields) {
    assertAt(call(tool(fields)).ends("completed"), "/steps/0/output", "{n: 1}");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          url: '%s'                                          | effect
          effect: 'read'                                     | url
          url: '%s', effect: 'sometimes'                     | effect
          url: 'not a url', effect: 'read'                   | url
          url: '%s', effect: 'read', timeuot: '1s'           | timeuot
          url: '%s', effect: 'read', timeout: 30             | timeout
          url: '%s', effect: 'read', timeout: '3 weeks'      | timeout
          url: '%s', effect: 'write', fresh_for: '1s'        | fresh_for
          url: '%s', effect: 'read', deduplicates: '1h'      | deduplicates
          url: '%s', effect: 'read', not_applied: [429]      | not_applied
          url: '%s', effect: 'read', affects: []             | affects
          url: '%s', effect: 'read', max_concurrency: 0      | max_concurrency
          url: '%s', effect: 'read', max_rate: -1            | max_rate
          url: '%s', effect: 'read', name: 'another'         | name
          url: '%s', effect: 'read', kind: 'runbook'         | kind
          """)
  void aBadToolIsRefusedWithItsField(String fields, String field) {
    Tool tool = tools.tool(fresh("tool"));
    assertThat(api.put("/tools/" + tool, json("{" + fields + "}", tool.url())).isProblem(400))
        .contains(field);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          {id: 'lost', tool: 'nowhere'}                                     | lost  | nowhere
          {id: 'twin', tool: '%1$s'}, {id: 'twin', tool: '%1$s'}            | twin  | twin
          {id: 'soon', tool: '%1$s', if: 'steps.late.x'}, {id: 'late', tool: '%1$s'} | soon | late
          {id: 'self', tool: '%s', args: {a: '${{ steps.self.x }}'}}        | self  | self
          {id: 'torn', tool: '%s', args: {a: '${{ 1 + }}'}}                 | torn  | args
          {id: 'typo', tool: '%s', arsg: {}}                                | typo  | arsg
          {id: 'keyed', tool: '%s', idempotency_key: 'k'}                   | keyed | idempotency_window
          {id: 'has-dash', tool: '%s'}                                      | has-dash | id
          """)
  void aBadRunbookIsRefusedWithItsStepAndCause(String steps, String step, String cause) {
    String name = fresh("runbook");
    assertThat(
            api.put("/runbooks/" + name, json("{steps: [" + steps + "]}", write())).isProblem(400))
        .contains(step, cause);
    api.put("/workflows/" + fresh("w"), json("{runbook: '%s', input: {}}", name)).isProblem(400);
  }

  @Test
  void namesMayBeAsOddAndAsLongAsTheirPatternsAllow() {
    for (String name : List.of("Z", "null", "true", "a-", "A_b-9", "n".repeat(63))) {
      Tool tool = define(tools.tool(name), "effect: 'read'");
      api.put("/runbooks/" + name, json("{steps: [{id: 'a', tool: '%s'}]}", tool)).isCreated();
      assertAt(start(name).ends("completed"), "/runbook", "'%s'", name);
    }
    for (String name : List.of("9a", "_a", "a.b", "n".repeat(64))) {
      api.put("/tools/" + name, json("{effect: 'read', url: '%s'}", read().url())).isProblem(400);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"_", "__9", "input", "steps", "output", "size", "type", "wait", "A"})
  void aStepMayHaveAnyIdThatAnExpressionCanName(String id) {
    String runbook =
        runbook(
            "steps: [{id: '%1$s', tool: '%2$s', args: {n: 1}}], output: {n: '${{ steps.%1$s.n }}'}",
            id, read());
    assertAt(start(runbook).ends("completed"), "/output", "{n: 1}");
  }

  @ParameterizedTest
  @ValueSource(strings = {"in", "null", "true", "if", "loop", "namespace"})
  void aStepMayHaveAWordOfCelAsItsId(String id) {
    String runbook =
        runbook(
            "steps: [{id: '%1$s', tool: '%2$s', args: {n: 1}}], output: '${{ steps[\"%1$s\"].n }}'",
            id, read());
    assertAt(start(runbook).ends("completed"), "/output", "1");
  }

  @Test
  void aWorkflowKeepsTheRunbookThatItStartedWith() {
    Tool tool = read().hold();
    String fields =
        "steps: [{id: 'a', tool: '%1$s'}, {id: 'b', tool: '%1$s', args: {v: %2$d, a: '${{ steps.a }}'}}]";
    String runbook = runbook(fields, tool, 1);
    Workflow earlier = start(runbook);
    api.put("/runbooks/" + runbook, json("{" + fields + "}", tool, 2)).is(200, 201);
    Workflow later = start(runbook);
    tool.release();
    assertAt(earlier.ends("completed"), "/steps/1/output/v", "1");
    assertAt(later.ends("completed"), "/steps/1/output/v", "2");
    api.put(earlier.path(), json("{runbook: '%s', input: {}}", runbook)).is(200);
  }

  @ParameterizedTest
  @CsvSource({"write,read", "read,write"})
  void aWorkflowKeepsTheEffectsThatItStartedWith(String before, String after) {
    Tool first = read().hold();
    Tool changing = tool("effect: '%s'", before);
    String runbook =
        runbook("steps: [{id: 'a', tool: '%s'}, {id: 'b', tool: '%s'}]", first, changing);
    Workflow earlier = start(runbook, "input: {}, mode: 'serial'");
    define(changing, "effect: '%s'", after);
    Workflow later = start(runbook);
    first.release();
    earlier.ends("completed");
    later.ends("completed");
    assertThat(changing.callsOf(earlier).getFirst().key().isEmpty())
        .isEqualTo(before.equals("read"));
    assertThat(changing.callsOf(later).getFirst().key().isEmpty()).isEqualTo(after.equals("read"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "steps: [{id: 'a', tool: '%s', if: true, args: {}}], output: 7",
        "steps: [{id: 'a', tool: '%s', if: false}], output: '${{ steps.a == null ? 7 : 0 }}'",
        "steps: [{id: 'a', tool: '%s', args: '${{ input }}'}], output: '${{ steps.a.n }}'",
        "steps: [{id: 'a', tool: '%s', args: {'': null, 'a b': 7}}], output: '${{ steps.a[\"a b\"] }}'",
        "steps: [{id: 'a', tool: '%s', idempotency_key: '7', idempotency_window: '1d'}], output: 7"
      })
  void everyRunbookThatTheFieldsAllowRuns(String fields) {
    assertAt(start(runbook(fields, write()), "input: {n: 7}").ends("completed"), "/output", "7");
  }

  @Test
  void aDocumentMayBeYamlAndMayBePutAgain() {
    Tool tool = tools.tool(fresh("tool"));
    String url = tool.url().replace("127.0.0.1", "localhost") + "?a=1&b=%20";
    String yaml = fill("---\r\nkind: tool\r\nname: %s\r\neffect: read\r\nurl: %s\r\n", tool, url);
    api.put("/tools/" + tool, yaml).isCreated();
    api.put("/tools/" + tool, yaml).is(200);
    call(tool).ends("completed");
  }

  @Test
  void aNamespaceGoesOnceItsLastWorkflowHasEndedAndItsNameStaysTaken() {
    String name = fresh("leaver");
    String namespace = "/v1/namespaces/" + name;
    api.ask("PUT", namespace, "{}").isCreated();
    api.ask("PUT", namespace + "/runbooks/r", json("{steps: [{id: 'a', wait: '1h'}]}")).isCreated();
    api.ask("PUT", namespace + "/workflows/w", json("{runbook: 'r'}")).isCreated();

    api.ask("DELETE", namespace, "").isProblem(409);
    api.ask("POST", namespace + "/workflows/w/cancel", "{}").is(200);
    Command.forkline("namespace", "delete", name, "--dir", cluster.directory()).exits(0);

    api.ask("PUT", namespace + "/workflows/late", json("{runbook: 'r'}")).isProblem(404);
    api.ask("PUT", namespace, "{}").isProblem(409);
  }
}
