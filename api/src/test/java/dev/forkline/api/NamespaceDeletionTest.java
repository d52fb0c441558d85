package dev.forkline.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class NamespaceDeletionTest {
  private static final Rig RIG = Rig.shared();

  private final Client team = RIG.namespace();
  private final String name = team.get("").expect(200).get("name").asText();

  @Test
  void itGoesWithAllThatItHadAndItsNameIsNeverUsedAgain() {
    String runbook = "r" + UUID.randomUUID();
    team.put("/runbooks/" + runbook, "steps: [{id: wake, tool: page}]").expect(201);
    team.run("done", runbook);
    team.put("/hold", "{}").expect(200);
    Client tenant = team.as(name + "-admin", "admin");
    tenant.delete("").expect(403);

    team.delete("").expect(204);

    team.delete("").expect(204);
    team.get("/workflows/done").expect(404);
    tenant.get("/tools").expect(401);
    assertThat(team.put("", "{}").detail(409)).contains("never used again");
    assertThat(RIG.root.get("/v1/workflows?runbook=" + runbook).expect(200).get("workflows"))
        .isEmpty();
    assertThat(RIG.coordinator().catalog().state().holds())
        .noneMatch(hold -> hold.level().namespace().equals(name));
    Rig.until(() -> RIG.coordinator().speculator().statistics(name).isEmpty());
  }

  @Test
  void itStaysWhileAWorkflowIsOpen() {
    team.put("/runbooks/nap", "steps: [{id: nap, wait: 1h}]").expect(201);
    team.run("asleep", "nap");

    assertThat(team.delete("").detail(409)).contains("asleep");

    team.run("another", "nap");
    team.post("/workflows/asleep/cancel", "{}").expect(200);
    team.post("/workflows/another/cancel", "{}").expect(200);
    team.delete("").expect(204);
  }

  @Test
  void itStaysWhileAnEndedWorkflowsNoticeIsHeld() {
    team.put(
            "/runbooks/r",
            "{'steps': [{'id': 'no', 'end': 'failed', 'reason': 'no'}], 'on_failure': {'tool': 'page'}}")
        .expect(201);
    team.put("/hold", "{}").expect(200);
    team.put("/workflows/w", "{'runbook': 'r'}").expect(201);
    team.settled("w");

    team.delete("").expect(409);
  }

  @Test
  void neitherTheDefaultNorAnUnknownOneCanBeDeleted() {
    RIG.root.delete("/v1/namespaces/default").expect(409);
    RIG.root.delete("/v1/namespaces/never-made").expect(404);
  }

  @Test
  void ofADeletionAndARacingSubmissionAtMostOneSucceeds() throws InterruptedException {
    for (int delayMillis = 0; delayMillis < 30; delayMillis++) {
      Client racing = RIG.namespace();
      racing.put("/runbooks/nap", "steps: [{id: nap, wait: 1h}]").expect(201);

      var deletion = CompletableFuture.supplyAsync(() -> racing.delete("").status());
      Thread.sleep(delayMillis);
      int submission = racing.put("/workflows/w", "{'runbook': 'nap'}").status();

      assertThat(deletion.join()).isEqualTo(submission == 201 ? 409 : 204);
      if (submission == 201) {
        racing.run("later", "nap");
      }
    }
  }

  @Test
  void namespacesAndTokensComeInPages() {
    var made = new ArrayList<String>();
    for (int i = 0; i < 3; i++) {
      made.add(name + "-token" + i);
      team.as(made.getLast(), "read");
    }

    JsonNode first = team.get("/tokens?limit=2").expect(200);
    JsonNode rest = team.get("/tokens?limit=2&cursor=" + first.get("next").asText()).expect(200);
    JsonNode one = RIG.root.get("/v1/namespaces?limit=1").expect(200);
    JsonNode after = RIG.root.get("/v1/namespaces?cursor=" + one.get("next").asText()).expect(200);

    assertThat(first.findValuesAsText("name")).isEqualTo(made.subList(0, 2));
    assertThat(rest.findValuesAsText("name")).isEqualTo(made.subList(2, 3));
    assertThat(rest.has("next")).isFalse();
    assertThat(after.findValuesAsText("name"))
        .contains(name)
        .doesNotContain(one.get("next").asText());
  }
}
