package dev.forkline.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.protocol.Reply;
import dev.forkline.core.protocol.Request;
import dev.forkline.testkit.KnownBug;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class ReroutedFiringTest {
  private static final Rig RIG = Rig.shared();
  private static final String DELIVERY =
      "{'version': '4', 'alerts': [{'status': 'firing', 'fingerprint': 'a1',"
          + " 'startsAt': '2024-01-01T09:00:00Z', 'labels': {}, 'annotations': {}}]}";

  private final Client team = RIG.namespace();

  @AfterEach
  void restoreTheLeader() {
    RIG.leader = _ -> null;
  }

  @Test
  @KnownBug("F1")
  void aFiringRunsOnceThoughItsRouteChangesBeforeItsWorkflowIsNoted() {
    // The second delivery reads the firing before the first one's workflow is noted.
    RIG.leader = request -> request instanceof Request.AlertAnswered ? new Reply.Heard(null) : null;
    deliverTo("old");
    RIG.leader = _ -> null;

    deliverTo("new");

    assertThat(team.get("/workflows").expect(200).get("workflows").size()).as("workflows").isOne();
  }

  private void deliverTo(String runbook) {
    team.put("/runbooks/" + runbook, "steps: [{id: wake, tool: page}]").expect(201);
    team.put("/alert-routes", "{'routes': [{'runbook': '%s'}]}".formatted(runbook)).expect(200);
    team.settled(
        team.post("/alertmanager", DELIVERY).expect(200).at("/alerts/0/workflow").asText());
  }
}
