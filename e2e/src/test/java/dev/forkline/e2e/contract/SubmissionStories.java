package dev.forkline.e2e.contract;

import static dev.forkline.e2e.rig.Terse.fill;
import static dev.forkline.e2e.rig.Terse.json;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.e2e.rig.Answer;
import dev.forkline.e2e.rig.Api;
import dev.forkline.e2e.rig.Call;
import dev.forkline.e2e.rig.Node;
import dev.forkline.e2e.rig.Story;
import dev.forkline.e2e.rig.Tool;
import dev.forkline.e2e.rig.Workflow;
import java.net.URLEncoder;
import java.net.http.HttpRequest.BodyPublishers;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Submitting workflows, and what any request gets. */
abstract class SubmissionStories extends Story {
  private String echo() {
    return runbook("steps: [{id: 'a', tool: '%s'}]", read());
  }

  @Test
  void aSubmissionIsAnsweredWithTheState() {
    Tool tool = read().hold();
    String runbook = runbook("steps: [{id: 'a', tool: '%s'}]", tool);
    String id = fresh("inc");
    Answer answer =
        api.put("/workflows/" + id, json("{runbook: '%s', input: {service: 'cart'}}", runbook));
    JsonNode state = answer.isCreated().json();
    assertThat(answer.header("Content-Type")).startsWith("application/json");
    assertAt(state, "/id", "'%s'", id);
    assertAt(state, "/runbook", "'%s'", runbook);
    assertAt(state, "/input", "{service: 'cart'}");
    assertAt(state, "/status", "'running'");
    assertAt(state, "/steps", "[]");
    assertThat(state.propertyStream().map(Map.Entry::getKey)).doesNotContain("output", "in_doubt");
    tool.release();
  }

  @Test
  void aRepeatIsComparedAsJsonValuesAndRunsNothingAgain() {
    Tool tool = write();
    String runbook = runbook("steps: [{id: 'a', tool: '%s'}]", tool);
    Workflow workflow = start(runbook, "input: {a: 1, b: {x: 'é', y: [0.5, null]}}");
    JsonNode ended = workflow.ends("completed");
    String reworded =
        """
         { "input": {"b": {"y": [5e-1, null], "x": "\\u00e9"}, "a": 1},
           "runbook": "%s" }
        """;
    for (Node node : cluster.coordinators()) {
      JsonNode state =
          cluster.api(node).put(workflow.path(), fill(reworded, runbook)).is(200).json();
      assertThat(state.get("steps")).isEqualTo(ended.get("steps"));
    }
    assertThat(tool.calls()).hasSize(1);
  }

  @Test
  void anIdThatAnotherRequestHasTakenIsAConflict() {
    String runbook = echo();
    String path = start(runbook, "input: {n: 7}").path();
    api.put(path, json("{runbook: '%s', input: {n: 7}, mode: 'speculative'}", runbook)).is(200);
    api.put(path, json("{runbook: '%s', input: {n: '7'}}", runbook)).isProblem(409);
    api.put(path, json("{runbook: '%s', input: {n: 7}, mode: 'serial'}", runbook)).isProblem(409);
    api.put(path, json("{runbook: '%s', input: {n: 7}}", echo())).isProblem(409);
  }

  @Test
  void ofManySubmissionsAtOnceOneCreatesTheWorkflow() {
    Tool tool = write();
    JsonNode request =
        json("{runbook: '%s', input: {}}", runbook("steps: [{id: 'a', tool: '%s'}]", tool));
    var workflow = new Workflow(api, fresh("race"));
    List<Future<Answer>> answers;
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      answers =
          Stream.generate(() -> threads.submit(() -> api.put(workflow.path(), request)))
              .limit(12)
              .toList();
    }
    assertThat(answers.stream().map(answer -> answer.resultNow().is(200, 201).status()))
        .filteredOn(status -> status == 201)
        .hasSizeLessThan(2);
    workflow.ends("completed");
    assertThat(tool.calls()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"7", "'text'", "[1, 2]", "true", "{'': {'a.b': []}}"})
  void theInputMayBeAnyJsonValue(String input) {
    String runbook = runbook("steps: [{id: 'a', tool: '%s', args: {in: '${{ input }}'}}]", read());
    JsonNode state = start(runbook, "input: " + input).ends("completed");
    assertAt(state, "/input", input);
    assertAt(state, "/steps/0/output/in", input);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "input: null", "input: {}, mode: null"})
  void aRunbookThatReadsNoInputNeedsNone(String fields) {
    start(echo(), fields).ends("completed");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"0", "a:b", "A..", "a.-_:", "events", "cancel", "x.json", "2026-01-05T00:00:00Z"})
  void anIdMayBeAsOddAsItsPatternAllows(String id) {
    Tool tool = write();
    String runbook = runbook("steps: [{id: 'a', tool: '%s'}]", tool);
    api.put("/workflows/" + id, json("{runbook: '%s', input: {}}", runbook)).isCreated();
    assertAt(new Workflow(api, URLEncoder.encode(id, UTF_8)).ends("completed"), "/id", "'%s'", id);
    assertThat(tool.calls()).extracting(Call::workflow).containsExactly(id);
  }

  @Test
  void anIdOutsideItsPatternIsRefused() {
    JsonNode request = json("{runbook: '%s', input: {}}", echo());
    api.put("/workflows/" + "w".repeat(200), request).isCreated();
    for (String id : List.of("w".repeat(201), "-a", "a%20b", "a%2Fb", "a%0A", "%C3%A9")) {
      api.put("/workflows/" + id, request).isProblem(400);
    }
  }

  @Test
  void aBadSubmissionIsRefusedAndTakesNoId() {
    String path = "/workflows/" + fresh("bad");
    String runbook = echo();
    assertThat(api.put(path, json("{runbook: 'nowhere', input: {}}")).isProblem(400))
        .contains("nowhere");
    api.put(path, json("{runbook: '%s', input: {}, mode: 'fast'}", runbook)).isProblem(400);
    for (String body : List.of("", "{", "[]", "null", "{}", "{\"runbook\": 7}")) {
      api.put(path, body).isProblem(400);
    }
    api.get(path).isProblem(404);
    api.put(path, json("{runbook: '%s', input: {}}", runbook)).isCreated();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "application/json; charset=utf-8",
        "application/x-www-form-urlencoded",
        "multipart/form-data",
        "text/plain"
      })
  void aBodyIsJsonWhateverItsContentTypeSays(String type) {
    String text = "100% a&b=c ".repeat(2000);
    String body = json("{runbook: '%s', input: {text: '%s'}}", echo(), text).toString();
    Answer answer =
        api.ask(
            Api.DEFAULT + "/workflows/" + fresh("typed"),
            request -> {
              request.PUT(BodyPublishers.ofString(body));
              if (!type.isEmpty()) {
                request.header("Content-Type", type);
              }
            });
    assertAt(answer.isCreated().json(), "/input/text", "'%s'", text);
  }

  @Test
  void whatDoesNotExistIsNotFound() {
    String path = "/workflows/" + fresh("absent");
    api.get(path).isProblem(404);
    api.get(path + "?wait=30s").isProblem(404);
    api.get(path + "/events").isProblem(404);
    api.post(path + "/cancel", "").isProblem(404);
    api.post(path + "/resolve", json("{step: 'a', attempt: 1, outcome: 'not_applied'}"))
        .isProblem(404);
    api.get("/nothing").isProblem(404);
    api.ask("GET", "/v1/namespaces/nowhere" + path, "").isProblem(404);
  }

  @Test
  void everyRequestNeedsTheToken() {
    String path = start(echo()).path();
    for (Api stranger : List.of(api.withToken(null), api.withToken(cluster.token() + "x"))) {
      stranger.get(path).isProblem(401);
      stranger.get(path + "/events").isProblem(401);
      stranger.put(path, "{}").isProblem(401);
      stranger.put("/tools/a", "{}").isProblem(401);
      stranger.put("/runbooks/a", "{}").isProblem(401);
      stranger.post(path + "/cancel", "").isProblem(401);
      stranger.post(path + "/resolve", "{}").isProblem(401);
    }
  }

  @Test
  void everyCoordinatorShowsItsHealthToAnyoneAndItsMetricsToPrometheus() {
    call(read()).ends("completed");
    for (Node node : cluster.coordinators()) {
      cluster.api(node).withToken(null).ask("GET", "/healthz", "").is(200);
      cluster.api(node).withToken(null).ask("GET", "/readyz", "").is(200);
      Answer metrics = cluster.api(node).ask("GET", "/metrics", "").is(200);
      assertThat(metrics.header("Content-Type")).startsWith("text/plain");
      assertThat(metrics.text().lines().filter(line -> !line.startsWith("#")))
          .isNotEmpty()
          .allMatch(line -> line.matches("[a-zA-Z_:][\\w:]*(\\{.*})? \\S+"));
    }
  }

  @Test
  void aNumberIsTheSameValueHoweverItIsWritten() {
    String runbook = echo();
    String path = start(runbook, "input: {n: 100}").path();
    for (String number : List.of("100.0", "1e2")) {
      api.put(path, fill("{\"runbook\": \"%s\", \"input\": {\"n\": %s}}", runbook, number)).is(200);
    }
  }
}
