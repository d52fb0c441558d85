package dev.forkline.e2e.contract;

import static dev.forkline.e2e.rig.Terse.json;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.e2e.rig.Answer;
import dev.forkline.e2e.rig.Call;
import dev.forkline.e2e.rig.Reply;
import dev.forkline.e2e.rig.Story;
import dev.forkline.e2e.rig.Tool;
import dev.forkline.e2e.rig.Workflow;
import java.util.List;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;

/** "Blocks". */
abstract class BlockStories extends Story {
  private static List<String> ids(JsonNode state) {
    return state.path("steps").valueStream().map(step -> step.path("id").asText()).toList();
  }

  private Answer put(String runbook, String fields) {
    return api.put("/runbooks/" + runbook, json("{" + fields + "}"));
  }

  private static String including(String runbook) {
    return "steps: [{id: 'part', include: '" + runbook + "'}], output: '${{ steps.part }}'";
  }

  @Test
  void roundsRunWhileTheyShouldAndClientsCountOnlyTheirEntries() {
    Tool echo = read();
    Tool tell = write().hold();
    Workflow workflow =
        start(
            runbook(
                "steps: [{id: 'dig', repeat: 8, while: 'index == 0 || rounds[index - 1].think.n < 1', steps: [{id: 'think', tool: '%s', args: {n: '${{ index }}', seen: '${{ rounds }}'}}]}, {id: 'all', repeat: 2, steps: [{id: 'tell', tool: '%s'}]}], output: '${{ steps.dig }}'",
                echo, tell));
    tell.awaitCalls(1);
    assertThat(ids(api.get(workflow.path() + "?wait=300ms&after=2&from=1").json()))
        .containsExactly("dig.1.think");
    tell.release();

    JsonNode state = workflow.ends("completed");
    assertThat(ids(state))
        .containsExactly("dig.0.think", "dig.1.think", "all.0.tell", "all.1.tell");
    assertAt(
        state,
        "/output",
        "[{think: {n: 0, seen: []}}, {think: {n: 1, seen: [{think: {n: 0, seen: []}}]}}]");
    assertThat(echo.calls().getLast().header("Forkline-Step")).isEqualTo("dig.1.think");
    assertThat(
            api.lines(workflow.path() + "/events")
                .filter(line -> line.startsWith("id:"))
                .map(line -> line.substring(3).strip()))
        .containsExactly("1", "2", "3", "4");
  }

  @Test
  void anIncludeIsTakenWhenItsIncluderIsAppliedEvenUnchanged() {
    String steps = "steps: [{id: 'a', tool: '" + read() + "'}], ";
    String part = runbook(steps + "output: 1, labels: {team: 'a'}, prepare: true");
    String whole = runbook(including(part));
    put(part, steps + "output: 2").is(200);
    JsonNode first = start(whole).ends("completed");
    assertAt(first, "/output", "1");
    assertThat(first.path("labels")).isEmpty();
    api.put("/workflows/" + fresh("w") + "/preparation", json("{runbook: '%s'}", whole))
        .isProblem(400);

    JsonNode shown = api.get("/runbooks/" + whole).json();
    assertAt(shown, "/included/" + part + "/output", "1");
    assertAt(api.put("/runbooks/" + whole, shown.get("document")).is(200).json(), "/version", "2");
    api.ask("DELETE", "/v1/namespaces/default/runbooks/" + part, "").is(204);
    assertAt(start(whole).ends("completed"), "/output", "2");
    assertAt(start(whole, "version: 1").ends("completed"), "/output", "1");
    assertThat(cluster.forkline("explain", whole).exits(0)).contains("part.a");
  }

  @Test
  void recursionIsRefusedThroughCopiesAndThroughCurrentRunbooks() {
    String plain = "steps: [{id: 'a', wait: '1s'}]";
    String inner = runbook(plain);
    String middle = runbook(plain);
    String outer = runbook(including(middle));
    put(middle, including(inner)).is(200);

    assertThat(put(middle, including(outer)).isProblem(400)).contains("cannot include itself");
    assertThat(put(inner, including(outer)).isProblem(400)).contains("cannot include itself");
  }

  @Test
  void aHoldAndAResolveReachAnIncludedWrite() {
    Tool page = write().answers(Reply.HANG_UP);
    String part =
        runbook("steps: [{id: 'page', tool: '%s'}], output: '${{ steps.page.id }}'", page);
    cluster.forkline("hold", "runbook", part).exits(0);
    Workflow workflow = start(runbook(including(part)));
    assertAt(workflow.stops("waiting"), "/waiting/step", "'part.page'");
    assertThat(page.calls()).isEmpty();
    cluster.forkline("release", "runbook", part).exits(0);

    workflow.entersDoubt().resolve("outcome: 'applied', output: {}").isProblem(400);
    workflow.resolve("outcome: 'applied', output: {id: 7}").isDecided();
    assertAt(workflow.ends("completed"), "/output", "7");
  }

  @Test
  void anIncludedSignalAndApprovalGoByTheirFullIds() {
    Workflow workflow =
        start(
            runbook(
                including(
                    runbook(
                        "steps: [{id: 'ok', approval: {message: 'Go?'}}, {id: 'built', signal: {}}], output: '${{ steps.built }}'"))));
    workflow.stops("waiting");
    api.post(workflow.path() + "/signals/built", "1").isProblem(404);
    api.post(workflow.path() + "/signals/part.built", "1").is(200);
    api.post(workflow.path() + "/approve", json("{step: 'part.ok'}")).isDecided();

    assertAt(workflow.ends("completed"), "/output", "1");
  }

  @Test
  void aCopyKeepsItsToolsAndNeverMeetsARequestThatChangedWithItsRunbook() {
    Tool scale = write();
    String part = fresh("part");
    JsonNode whole = json("{kind: 'runbook', name: '%s', %s}", fresh("whole"), including(part));
    IntFunction<String> pair =
        n ->
            "{kind: 'runbook', name: '%s', steps: [{id: 'a', tool: '%s', args: {n: %d}}]}, {kind: 'tool', name: '%2$s', effect: 'write', url: '%4$s', query: {v: %3$d}, body: '${{ args }}'}"
                .formatted(part, scale, n, scale.url());
    api.post("/apply", json("{documents: [%s, %s]}", whole, pair.apply(1))).is(200);

    api.post("/apply", json("{documents: [%s]}", pair.apply(2))).isProblem(409);
    api.post("/apply", json("{documents: [%s, %s]}", whole, pair.apply(2))).is(200);
    api.ask("DELETE", "/v1/namespaces/default/runbooks/" + part, "").is(204);
    api.ask("DELETE", "/v1/namespaces/default/tools/" + scale, "").isProblem(409);
    start(whole.path("name").asText()).ends("completed");
    assertThat(scale.calls()).map(Call::args).containsExactly(json("{n: 2}"));
  }
}
