package dev.forkline.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import org.junit.jupiter.api.Test;

class MovingListTest {
  private final Client team = Rig.shared().namespace();

  @Test
  void aWorkflowThatComesToNeedAPersonBetweenTwoPagesIsOnOne() {
    team.put("/tools/later", "effect: read\nurl: " + Rig.shared().tools.url("/flaky")).expect(201);
    team.put(
            "/runbooks/slow", "steps: [{id: look, tool: later}, {id: ask, approval: {message: x}}]")
        .expect(201);
    team.put("/runbooks/asks", "steps: [{id: ask, approval: {message: x}}]").expect(201);
    team.put("/runbooks/nap", "steps: [{id: nap, wait: 1h}]").expect(201);
    team.run("asking", "asks");
    team.put("/workflows/moving", "{'runbook': 'slow'}").expect(201);
    team.run("napping", "nap");
    JsonNode page = team.get("/workflows?limit=2").expect(200);
    var ids = new ArrayList<>(page.findValuesAsText("id"));

    team.put("/tools/later", "effect: read\nurl: " + Rig.shared().tools.url("/echo")).expect(200);
    assertThat(team.settled("moving").get("status").asText()).isEqualTo("waiting");
    ids.addAll(
        team.get("/workflows?cursor=" + page.get("next").asText())
            .expect(200)
            .findValuesAsText("id"));

    assertThat(ids).containsExactlyInAnyOrder("asking", "napping", "moving");
  }
}
