package dev.forkline.e2e.contract;

import static dev.forkline.e2e.rig.Terse.json;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.e2e.rig.Answer;
import dev.forkline.e2e.rig.Api;
import dev.forkline.e2e.rig.Story;
import dev.forkline.e2e.rig.Tool;
import dev.forkline.e2e.rig.Workflow;
import org.junit.jupiter.api.Test;

/** "Signals, and a notice at every end". */
abstract class SignalStories extends Story {
  private static final String BUILT = "{id: 'built', signal: {timeout: '1h'}}";

  private Answer signal(Workflow workflow, Object body) {
    return api.post(workflow.path() + "/signals/built", body);
  }

  @Test
  void theFirstSignalIsTheStepsOutputAndOnEndTellsOfIt() {
    Tool before = read().hold();
    Tool tell = write();
    Workflow workflow =
        start(
            runbook(
                "steps: [{id: 'before', tool: '%s'}, %s], on_end: {tool: '%s', args: {status: '${{ workflow.status }}', failure: '${{ failure }}', got: '${{ steps.built }}'}}",
                before, BUILT, tell));

    assertThat(signal(workflow, json("{sha: 'secret', n: 1}")).is(200).json()).isEmpty();
    assertThat(signal(workflow, json("{n: 2}")).isProblem(409)).doesNotContain("secret");
    before.release();

    workflow.ends("completed");
    signal(workflow, json("{n: 1.0, sha: 'secret'}")).is(200);
    assertThat(tell.awaitCalls(1).getFirst().args())
        .isEqualTo(json("{status: 'completed', failure: null, got: {sha: 'secret', n: 1}}"));
  }

  @Test
  void aDryRunWaitsTooAndAnEmptyBodyIsNull() {
    Workflow workflow = start(runbook("steps: [%s]", BUILT), "dry_run: true");
    assertAt(workflow.stops("waiting"), "/waiting/for", "'signal'");

    signal(workflow, "{broken").isProblem(400);
    signal(workflow, '"' + "x".repeat(4 << 20) + '"').isProblem(413);
    api.post(workflow.path() + "/signals/other", "").isProblem(404);
    api.post("/workflows/" + fresh("nobody") + "/signals/built", "").isProblem(404);
    signal(workflow, "").is(200);

    assertAt(workflow.ends("completed"), "/steps/0/output", "null");
  }

  @Test
  void noReadPassesASignalHoweverWellItIsLearned() {
    Tool after = read();
    String runbook = runbook("steps: [%s, {id: 'after', tool: '%s'}]", BUILT, after);
    for (int round = 0; round < 20; round++) {
      Workflow workflow = start(runbook);
      workflow.stops("waiting");
      assertThat(after.callsOf(workflow)).isEmpty();
      signal(workflow, "1").is(200);
      workflow.ends("completed");
    }
  }

  @Test
  void theRoleSignalMayDoNothingElse() {
    String runbook = runbook("steps: [%s]", BUILT);
    Workflow workflow = start(runbook);
    String path = workflow.path() + "/signals/built";
    Api caller = as("signal");

    as("read").post(path, "1").isProblem(403);
    caller.get(workflow.path()).isProblem(403);
    caller.post(workflow.path() + "/cancel", "").isProblem(403);
    caller.put("/workflows/" + fresh("own"), json("{runbook: '%s'}", runbook)).isProblem(403);
    caller.post(path, "1").is(200);
    as("run").post(path, "1").is(200);
    cluster.forkline("signal", workflow.id(), "built", "1").exits(0);
  }

  private Api as(String role) {
    JsonNode made =
        api.post("/tokens", json("{name: '%s', role: '%s'}", fresh("caller"), role)).is(201).json();
    return api.withToken(made.path("token").asText());
  }

  @Test
  void eachFiringsWorkflowGetsItsOwnResolvedAlertAsItWasDelivered() {
    String home = "/v1/namespaces/" + fresh("alerts");
    api.ask("PUT", home, json("{}")).isCreated();
    api.ask("PUT", home + "/runbooks/track", json("{steps: [%s]}", BUILT)).isCreated();
    String routes = "{routes: [{runbook: 'track', on_resolved: '%s'}]}";
    api.ask("PUT", home + "/alert-routes", json(routes, "other")).isProblem(400);
    api.ask("PUT", home + "/alert-routes", json(routes, "built")).is(200);
    api.ask("PUT", home + "/runbooks/track", json("{steps: [{id: 'built', wait: '1s'}]}"))
        .isProblem(409);
    JsonNode firstEnd = alert("resolved", 1);

    String first = deliver(home, alert("firing", 1));
    String second = deliver(home, alert("firing", 3));
    deliver(home, firstEnd);
    deliver(home, firstEnd);

    assertThat(api.ask("GET", first + "?wait=1m&while=waiting", "").json().at("/steps/0/output"))
        .isEqualTo(firstEnd);
    assertAt(api.ask("GET", second + "?wait=1m", "").json(), "/status", "'waiting'");
    api.ask("POST", second + "/cancel", "").is(200);
    deliver(home, alert("resolved", 3));
  }

  private static JsonNode alert(String status, int hour) {
    return json(
        "{status: '%s', fingerprint: 'ab12', startsAt: '2026-01-01T0%d:00:00Z', endsAt: '2026-01-01T0%d:30:00Z', labels: {job: 'x'}, annotations: {}, values: {B: [1.5, 2, null]}}",
        status, hour, hour);
  }

  /** Returns the path of its workflow. */
  private String deliver(String home, JsonNode alert) {
    Answer answer =
        api.ask("POST", home + "/alertmanager", "{\"alerts\": [" + alert + "]}").is(200);
    return home + "/workflows/" + answer.json().at("/alerts/0/workflow").asText();
  }
}
